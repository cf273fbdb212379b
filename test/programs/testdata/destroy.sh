# Java kills a child only if it still has the start time that it had at first.
cat >Parent.java <<'END'
import java.nio.file.*;
class Parent {
    public static void main(String[] args) throws Exception {
        Process child = new ProcessBuilder("sleep", "999").start();
        Files.createFile(Path.of("begun"));
        while (!Files.exists(Path.of("end"))) Thread.sleep(10);
        child.destroyForcibly();
        System.out.println(child.waitFor(60, java.util.concurrent.TimeUnit.SECONDS));
    }
}
END
/usr/lib/jvm/default-java/bin/java -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx128m Parent.java &
await test -e begun
midway
sleep 0.2
touch end
