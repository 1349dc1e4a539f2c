// A long loop of short instructions, far into a program that is not position-independent.
#include <unistd.h>

#include <cstdint>

extern "C" void count_down(uint64_t passes);

asm(R"(
.pushsection .text
.fill 8 << 20, 1, 0x90
count_down:
  add %rdi, %rax
  dec %rdi
  jnz count_down
  ret
.popsection
)");

int main() {
  alarm(1000);  // A server with one thread and no timer gets no points.
  count_down(4'000'000'000);
}
