# Usage: project.sh fetch|run NAME, in the project's own directory.
#
# projects/NAME.sh defines both steps. fetch downloads a pinned release, on this machine. run runs its tests, in the
# container or the sandbox, and leaves JUnit XML or TAP in /results. It runs only the quick ones unless LONG is true.

python=/usr/bin/python3

# pypi_source NAME VERSION unpacks a source release here.
pypi_source() {
	$python -m pip download -q --no-deps --no-binary "$1" "$1==$2"
	tar -xf "$1-$2.tar.gz" --strip-components 1 --no-same-owner
}

# pypi_install installs pytest and the packages named. Their dependencies must be named too.
pypi_install() {
	$python -m pip install -q --no-deps --root-user-action ignore --target .packages \
		pytest==8.3.4 iniconfig==2.0.0 packaging==24.2 pluggy==1.5.0 "$@"
}

run_pytest() {
	PYTHONPATH=$PWD/.packages:$PWD:$PWD/src $python -m pytest -q -p no:cacheprovider -o addopts= --junitxml /results/pytest.xml "$@"
}

# npm_source NAME@VERSION PACKAGE... unpacks a release here. It installs its dependencies and the packages named, as they
# were on one day.
npm_source() {
	tar -xf "$(npm pack --silent "$1")" --strip-components 1 --no-same-owner
	npm pkg delete devDependencies
	npm install --silent --before 2025-01-15 --ignore-scripts --no-audit --no-fund --no-package-lock "${@:2}"
}

# run_tap runs files that print TAP.
run_tap() {
	for file; do
		if TAP_TIMEOUT=0 node "$file"; then
			echo "ok 0 - the exit status"
		else
			echo "not ok 0 - the exit status"
		fi >"/results/${file//\//:}.tap"
	done
}

# maven_jars GROUP:ARTIFACT:VERSION[:CLASSIFIER]... copies JUnit and those jars to lib.
maven_jars() {
	local items= group artifact version classifier
	for jar in org.junit.platform:junit-platform-console-standalone:1.10.2 "$@"; do
		IFS=: read -r group artifact version classifier <<<"$jar"
		items+="<artifactItem><groupId>$group</groupId><artifactId>$artifact</artifactId>
			<version>$version</version><classifier>$classifier</classifier></artifactItem>"
	done
	cat >pom.xml <<-END
		<project><modelVersion>4.0.0</modelVersion><groupId>parity</groupId><artifactId>jars</artifactId><version>1</version>
		<build><plugins><plugin><artifactId>maven-dependency-plugin</artifactId><version>3.6.1</version>
		<configuration><artifactItems>$items</artifactItems></configuration></plugin></plugins></build></project>
	END
	mvn -q -B dependency:copy -DoutputDirectory=lib
	# Tests read their resources both as files and through the class path.
	mkdir -p target/test-classes src/test/resources
	unzip -q lib/*-tests.jar -d target/test-classes
	unzip -q lib/*-tests.jar -d src/test/resources -x '*.class'
	rm lib/*-tests.jar
}

# run_junit ENGINE OPTION...
run_junit() {
	local engine=$1
	shift
	/usr/lib/jvm/default-java/bin/java -Xmx1g -cp 'target/test-classes:lib/*' org.junit.platform.console.ConsoleLauncher \
		execute --include-engine $engine --details summary --disable-banner --reports-dir /results "$@"
}

. "$(dirname "$0")/projects/$2.sh"
case $1 in
fetch)
	set -euo pipefail
	fetch
	;;
run)
	mkdir /results
	run </dev/null
	;;
esac
