fetch() {
	maven_jars commons-io:commons-io:2.16.1{,:tests} org.apache.commons:commons-lang3:3.14.0 commons-codec:commons-codec:1.16.1 \
		org.junit-pioneer:junit-pioneer:1.9.1 org.mockito:mockito-{core,inline}:4.11.0 net.bytebuddy:byte-buddy{,-agent}:1.14.13 \
		org.objenesis:objenesis:3.3 com.google.jimfs:jimfs:1.3.0 com.google.guava:{guava:32.1.1-jre,failureaccess:1.0.1}
}

run() {
	if $LONG; then
		run_junit junit-jupiter --select-package org.apache.commons.io
	else
		run_junit junit-jupiter --select-package org.apache.commons.io.file \
			--exclude-classname '.*\.(AccumulatorPathVisitor|FileTimes|PathUtils)Test' # they depend on the speed of the machine
	fi
}
