// A program with a small heap and one large buffer. At each line of input it checks the buffer, frees it, and fills another.
#include <locale.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { SIZE = 40 << 20 };

int main(void) {
	char *buffer = 0, line[16];
	setlocale(LC_ALL, "");
	for (int round = 1; fgets(line, sizeof line, stdin); round++) {
		long wrong = 0;
		for (long i = 0; buffer && i < SIZE; i++) wrong += buffer[i] != (round - 1) % 100 + 1;
		free(buffer);
		buffer = memset(malloc(SIZE), round % 100 + 1, SIZE);
		wrong ? printf("%ld wrong bytes\n", wrong) : printf("sound\n");
		fflush(stdout);
	}
}
