// Makes the system calls that its clients send it, on port 7000, for one client at a time. It keeps
// notes in memory alone, and appends them to the file `saved` when it gets SIGTERM.
//
// It uses no library, so that a state folder which has cached it holds nobody else's code.
#include <asm/unistd.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>

enum { kRemember = -1, kStore = -2, kBufferSize = 1 << 20 };

// `sent` bytes follow. The reply is the call's result, and then `wanted` bytes of the buffer.
struct Request {
  long number, arguments[6];
  long in_buffer;  // A bit for each argument that is an offset into the buffer.
  long sent, wanted;
};

static char buffer[kBufferSize];
static char notes[4096];
static long notes_size;

static long call6(long number, const long* arguments) {
  register long fourth __asm__("r10") = arguments[3];
  register long fifth __asm__("r8") = arguments[4];
  register long sixth __asm__("r9") = arguments[5];
  __asm__ volatile("syscall"
                   : "+a"(number)
                   : "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(fourth),
                     "r"(fifth), "r"(sixth)
                   : "rcx", "r11", "memory");
  return number;
}

#define CALL(name, ...) call6(__NR_##name, (long[6]){__VA_ARGS__})

static int move_all(long number, long socket, void* bytes, long size) {
  for (long done = 0, count = 0; done < size; done += count) {
    count = call6(number, (long[6]){socket, (long)bytes + done, size - done});
    if (count <= 0) return 0;
  }
  return 1;
}

static long copy_buffer(volatile char* target, long size) {
  for (long i = 0; i < size; ++i) target[i] = buffer[i];
  return size;
}

static void save_and_exit(void) {
  const long file = CALL(open, (long)"saved", O_WRONLY | O_CREAT | O_APPEND, 0644);
  CALL(write, file, (long)notes, notes_size);
  CALL(exit_group, 0);
}

static long perform(struct Request* request) {
  if (request->number == kRemember)
    return notes_size += copy_buffer(notes + notes_size, request->sent);
  if (request->number == kStore) return copy_buffer((char*)request->arguments[0], request->sent);
  for (int i = 0; i < 6; ++i) {
    if (request->in_buffer >> i & 1) request->arguments[i] += (long)buffer;
  }
  return call6(request->number, request->arguments);
}

static void serve(long client) {
  struct Request request;
  while (move_all(__NR_read, client, &request, sizeof request) &&
         move_all(__NR_read, client, buffer, request.sent)) {
    long result = perform(&request);
    move_all(__NR_write, client, &result, sizeof result);
    move_all(__NR_write, client, buffer, request.wanted);
  }
  CALL(close, client);
}

__attribute__((force_align_arg_pointer)) void _start(void) {
  const long kHasRestorer = 0x04000000;
  const long action[] = {(long)save_and_exit, kHasRestorer, (long)save_and_exit, 0};
  CALL(rt_sigaction, SIGTERM, (long)action, 0, 8);
  const struct sockaddr_in address = {AF_INET, __builtin_bswap16(7000)};
  const long listener = CALL(socket, AF_INET, SOCK_STREAM);
  const int on = 1;
  CALL(setsockopt, listener, IPPROTO_TCP, /* TCP_NODELAY */ 1, (long)&on, sizeof on);
  CALL(bind, listener, (long)&address, sizeof address);
  CALL(listen, listener, 16);
  for (;;) serve(CALL(accept, listener));
}
