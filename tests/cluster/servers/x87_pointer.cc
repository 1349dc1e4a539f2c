// Keeps the x87 unit's pointer to its last instruction, which fegetenv() reads. The host handles a
// fault in between only if this runtime has not seen the page yet.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cfenv>

int main() {
  const int file = open("pointers", O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, 4096) != 0) return 1;
  const auto* page =
      static_cast<volatile char*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, file, 0));
  for (int round = 0; round < 40; ++round) {
    usleep(1000);
    volatile long double number = 1.5;
    number = number * number;
    fenv_t environment{};
    if (*page == 0) fegetenv(&environment);
    if (pwrite(file, &environment.__eip, 4, 4 + 4 * round) != 4) return 1;
  }
}
