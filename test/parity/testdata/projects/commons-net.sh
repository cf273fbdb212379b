fetch() { maven_jars commons-net:commons-net:3.10.0{,:tests} commons-io:commons-io:2.14.0 org.apache.commons:commons-lang3:3.13.0 \
	org.apache.ftpserver:{ftpserver-core,ftplet-api}:1.2.0 org.apache.mina:mina-core:2.1.6 org.slf4j:slf4j-{api,simple}:1.7.36; }

# The functional tests need servers on the Internet.
run() { run_junit junit-jupiter --include-engine junit-vintage --select-package org.apache.commons.net --exclude-classname '.*FunctionalTest'; }
