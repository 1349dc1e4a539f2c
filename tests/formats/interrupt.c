// Preloaded into a program, kills it just before its INTERRUPT_AT-th sync or removal of a file,
// counted from when the file INTERRUPT_FROM exists. It prints "at the step", and its other
// threads get INTERRUPT_DELAY seconds.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static _Atomic int steps;

static void step(void) {
  if (steps == 0 && access(getenv("INTERRUPT_FROM"), F_OK) != 0) return;
  if (++steps != atoi(getenv("INTERRUPT_AT"))) return;
  dprintf(STDOUT_FILENO, "at the step\n");
  sleep(atoi(getenv("INTERRUPT_DELAY")));
  kill(getpid(), SIGKILL);
}

#define REAL(name) ((typeof(name)*)dlsym(RTLD_NEXT, #name))

int fsync(int file) {
  step();
  return REAL(fsync)(file);
}

int unlinkat(int folder, const char* name, int flags) {
  step();
  return REAL(unlinkat)(folder, name, flags);
}

__attribute__((constructor)) static void spare_children(void) {
  unsetenv("LD_PRELOAD");
}
