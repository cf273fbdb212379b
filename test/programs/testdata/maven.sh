# Surefire 2.22 ends its tests if Maven's age, by ps, goes backwards. It looks once a second.
export JAVA_HOME=/usr/lib/jvm/default-java MAVEN_OPTS='-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx256m'
mkdir -p target/test-classes
cat >pom.xml <<'END'
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>guest</groupId>
  <artifactId>guest</artifactId>
  <version>1</version>
  <dependencies>
    <dependency><groupId>junit</groupId><artifactId>junit</artifactId><version>4.x</version></dependency>
  </dependencies>
</project>
END
cat >WaitingTest.java <<'END'
import java.nio.file.*;
public class WaitingTest {
    @org.junit.Test public void waits() throws Exception {
        Files.createFile(Path.of("begun"));
        while (!Files.exists(Path.of("end"))) Thread.sleep(10);
        Thread.sleep(2500);
    }
}
END
$JAVA_HOME/bin/javac -cp /usr/share/java/junit4.jar -d target/test-classes WaitingTest.java
surefire=org.apache.maven.plugins:maven-surefire-plugin:2.22.3
mvn -B -o -Dmaven.repo.local=/usr/share/maven-repo $surefire:test >log 2>&1 || { cat log && touch begun; } &
await test -e begun
midway
touch end
wait
grep -oE 'Tests run: .* Skipped: 0$|BUILD SUCCESS' log
