import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

// For each line of input, this replaces some of its records, collects garbage and checks them all.
class Collect {
	static int[] make(int n) {
		return IntStream.range(n, n + n % 200).toArray();
	}

	public static void main(String[] args) throws Exception {
		int[][] records = IntStream.range(0, 60000).mapToObj(Collect::make).toArray(int[][]::new);
		BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
		do {
			Thread writer = new Thread(() -> ThreadLocalRandom.current().ints(10000, 0, records.length).forEach(n -> records[n] = make(n)));
			writer.start();
			writer.join();
			System.gc();
			boolean whole = IntStream.range(0, records.length).parallel().allMatch(n -> Arrays.equals(records[n], make(n)));
			System.out.println(whole ? "ok" : "a record has changed");
		} while (in.readLine() != null);
	}
}
