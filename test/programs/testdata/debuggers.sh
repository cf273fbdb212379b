# A capture has to wait for these to end.
echo 'int twice(int n) { return 2 * n; } int main(void) { return twice(21) - 42; }' >main.c
gcc -g main.c
gdb -batch -ex 'break twice' -ex run -ex 'print n' -ex continue ./a.out 2>&1 | grep '^\$'
strace -e trace=exit_group ./a.out
