// Has a static array of 300 MiB, and asks for no memory. It is linked with no library.
volatile char table[300 << 20];

extern "C" void _start() {  // NOLINT(bugprone-reserved-identifier)
  asm volatile("syscall" : : "a"(231), "D"(int{table[0]}));
}
