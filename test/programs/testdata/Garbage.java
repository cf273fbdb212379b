import java.util.*;
import java.util.concurrent.*;

/** Threads make garbage, and the collector gives memory back and takes it again. */
public class Garbage {
  public static void main(String[] args) throws Exception {
    ExecutorService pool = Executors.newFixedThreadPool(4);
    List<Future<Integer>> parts = new ArrayList<>();
    for (int n = 0; n < 40; n++) {
      int seed = n;
      parts.add(pool.submit(() -> {
        Map<Integer, String> table = new TreeMap<>();
        new Random(seed).ints(20000).forEach(i -> table.put(i, Integer.toHexString(i)));
        Thread.sleep(5);
        if (seed % 10 == 0) System.gc();
        return table.hashCode();
      }));
    }
    long sum = 0;
    for (Future<Integer> part : parts) sum = 31 * sum + part.get();
    System.out.println(sum);
    pool.shutdown();
  }
}
