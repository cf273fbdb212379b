/usr/lib/jvm/default-java/bin/java -XX:+UseG1GC -XX:ActiveProcessorCount=2 -Xmx256m /guest/Garbage.java
