// Preloaded into a replica, it makes calls on its host's files go wrong. While the folder FAULTS
// has a file NAME.CALL, that call fails with EIO on any file called NAME. NAME.hang holds up a
// look. NAME.late makes each answer late by a time of its own.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int name_has_fault(const char* path, const char* call) {
  const int saved = errno;
  char fault[2 * PATH_MAX];
  if (path[0] != '/') return 0;
  snprintf(fault, sizeof fault, "%s%s.%s", getenv("FAULTS"), strrchr(path, '/'), call);
  const int found = access(fault, F_OK) == 0;
  errno = found ? EIO : saved;
  return found;
}

static int has_fault(const char* proc_path, const char* call) {
  const int saved = errno;
  char path[PATH_MAX] = "";
  const int is_link = readlink(proc_path, path, sizeof path - 1) > 0;
  errno = saved;
  return is_link && name_has_fault(path, call);
}

int lstat(const char* path, struct stat* status) {
  int (*real)(const char*, struct stat*) = dlsym(RTLD_NEXT, "lstat");
  while (name_has_fault(path, "hang")) usleep(10000);
  return real(path, status);
}

DIR* opendir(const char* path) {
  DIR* (*real)(const char*) = dlsym(RTLD_NEXT, "opendir");
  return has_fault(path, "opendir") ? NULL : real(path);
}

struct dirent* readdir(DIR* stream) {
  struct dirent* (*real)(DIR*) = dlsym(RTLD_NEXT, "readdir");
  char path[64];
  snprintf(path, sizeof path, "/proc/self/fd/%d", dirfd(stream));
  return has_fault(path, "readdir") ? NULL : real(stream);
}

ssize_t getxattr(const char* path, const char* name, void* value, size_t size) {
  ssize_t (*real)(const char*, const char*, void*, size_t) = dlsym(RTLD_NEXT, "getxattr");
  while (has_fault(path, "hang")) usleep(10000);
  return has_fault(path, "getxattr") ? -1 : real(path, name, value, size);
}

int statx(int fd, const char* name, int flags, unsigned mask, struct statx* status) {
  int (*real)(int, const char*, int, unsigned, struct statx*) = dlsym(RTLD_NEXT, "statx");
  char path[64];
  snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
  if (has_fault(path, "late") && !(fcntl(fd, F_GETFL) & O_PATH)) usleep(random() % 4 * 40000);
  return real(fd, name, flags, mask, status);
}
