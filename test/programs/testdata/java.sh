/usr/lib/jvm/java-17-*/bin/java -XX:+UseG1GC -XX:ActiveProcessorCount=2 -Xmx256m /guest/Garbage.java
