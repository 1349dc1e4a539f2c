// Servers that the runtime cannot make deterministic, or cannot run. The argument says which.
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <string>
#include <string_view>
#include <thread>
#include <tuple>
#include <vector>

namespace {

// The runtime serves any rdrand but one whose bytes have just run as another instruction's operand.
uint64_t hardware_random() {
  static char* const code = [] {
    // movabs $operand, %rax; ret. The operand is 1: rdrand %rax; jnc 1b; ret; nop
    constexpr std::string_view kCode = "\x48\xb8\x48\x0f\xc7\xf0\x73\xfa\xc3\x90\xc3";
    auto* page = static_cast<char*>(
        mmap(nullptr, kCode.size(), PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    kCode.copy(page, kCode.size());
    return page;
  }();
  reinterpret_cast<uint64_t (*)()>(code)();
  return reinterpret_cast<uint64_t (*)()>(code + 2)();
}

int listen_on(uint16_t port) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) _exit(1);
  listen(listener, 16);
  return listener;
}

// Each byte draws a number. The reply is the last number and then the new one, many times over.
void draw_numbers(int client) {
  std::vector<uint64_t> reply(32768);
  for (char request = 0; read(client, &request, 1) == 1;) {
    const uint64_t last = reply.back();
    reply.assign(reply.size(), hardware_random());
    reply.front() = last;
    if (send(client, reply.data(), reply.size() * sizeof last, MSG_NOSIGNAL) < 0) break;
  }
  close(client);
}

// Changes a file in a way that no call's result shows.
void change_a_file(std::string_view how) {
  constexpr size_t kSize = 1 << 20;
  const uint64_t number = hardware_random();
  const std::string name = std::to_string(number);
  const int file = open("file", O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, kSize) != 0) _exit(1);
  if (how == "store" || how == "unmap") {
    auto* const words =
        static_cast<uint64_t*>(mmap(nullptr, kSize, PROT_WRITE, MAP_SHARED, file, 0));
    words[kSize / sizeof number - 1] = number;
    if (how == "unmap") munmap(words, kSize);
    for (int entries = 0; entries < 20; ++entries) usleep(3000);
  }
  const std::array<timespec, 2> times{{{0, 0}, {static_cast<uint32_t>(number), 0}}};
  if (how == "utime") futimens(file, times.data());
  if (how == "rename") rename("file", name.c_str());
  if (how == "link") std::ignore = link("file", name.c_str());
  if (how == "symlink") std::ignore = symlink(name.c_str(), "link");
  if (how == "setxattr") fsetxattr(file, ("user." + name).c_str(), "", 0, 0);
  if (how == "fallocate") fallocate(file, 0, number >> 24, 1);
}

// Far into a large file, and without telling the client.
void store_a_number(int client) {
  constexpr size_t kSize = 32 << 20;
  char request = 0;
  if (read(client, &request, 1) != 1) return;
  const int file = open("file", O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, kSize) != 0) _exit(1);
  auto* const words = static_cast<uint64_t*>(mmap(nullptr, kSize, PROT_WRITE, MAP_SHARED, file, 0));
  words[kSize / sizeof *words - 1] = hardware_random();
  send(client, &request, 1, MSG_NOSIGNAL);
}

volatile uint64_t secret = 0;

}  // namespace

int main(int, char** argv) {
  const std::string_view how = argv[1];
  if (how == "send-rdrand") signal(SIGTERM, [](int) { std::ignore = write(1, "staying\n", 8); });
  if (how == "hide-rdrand") secret = hardware_random();
  if (how == "file-rdrand") change_a_file(argv[2]);
  if (how == "spin") {
    std::atomic<bool> started = false;
    std::thread([&] { started = true; }).detach();
    while (!started) secret = secret + 1;
  }
  if (how == "spin-in-generated-code") {
    constexpr std::string_view kCode = "\x48\xff\xc0\xeb\xfb";  // 1: inc %rax; jmp 1b
    auto* page = static_cast<char*>(
        mmap(nullptr, kCode.size(), PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    kCode.copy(page, kCode.size());
    std::thread(pause).detach();
    reinterpret_cast<void (*)()>(page)();
  }
  const int listener = listen_on(7000);
  for (;;) {
    const int client = accept(listener, nullptr, nullptr);
    if (how == "store-rdrand") store_a_number(client);
    if (how == "send-rdrand") std::thread(draw_numbers, client).detach();
    // Or `check` would wait for an answer.
    if (how == "hide-rdrand" || how == "file-rdrand" || how == "spin")
      send(client, "!", 1, MSG_NOSIGNAL);
  }
}
