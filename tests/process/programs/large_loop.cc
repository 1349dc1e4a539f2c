// A long loop of short instructions, far into a program that is not position-independent.
#include <unistd.h>

#include <cstdint>

extern "C" void count_down_from(uint64_t passes);

asm(R"(
.pushsection .text
.fill 8 << 20, 1, 0x90
count_down_from:
  test %rdi, %rdi
  jmp count_down
# Its only site has an instruction at the jump's last byte. It is entered there.
1:sub $1, %rdi
count_down:
  jnz 1b
  ret
.popsection
)");

int main() {
  alarm(100'000);  // A server with one thread and no timer gets no points.
  for (;; sleep(3600)) count_down_from(2'000'000'000);
}
