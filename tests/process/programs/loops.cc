// A server with a thread that never ends for each letter of its argument. It answers each byte of
// its first client with whether all of them have got on since it last said so. Each byte of its
// second client is much work.
#include <netinet/in.h>
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <string_view>
#include <thread>

namespace {

using Mark = std::atomic<bool>;

void work(int calls, Mark* mark) {
  for (struct stat facts{}; calls > 0; --calls) *mark = stat("/tmp/././././././.", &facts) == 0;
}

void relay(int socket, Mark* mark) {
  std::array<char, 16384> block{};
  for (;;) {
    *mark = write(socket, block.data(), block.size()) > 0;
    *mark = read(socket, block.data(), block.size()) > 0;
  }
}

void loop(char kind, Mark* mark) {
  if (kind == 'h') {
    work(4, mark);
    return std::thread(loop, kind, mark).detach();
  }
  if (kind == 'r') {
    std::array<int, 2> pair{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data());
    std::thread(relay, pair[0], mark).detach();
    return relay(pair[1], mark);
  }
  for (;; *mark = true) {
    if (kind == 'y') sched_yield();
    if (kind != 'y') work(300, mark);
    if (kind == 't') usleep(100);
  }
}

}  // namespace

int main(int, char** arguments) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(7000), {}, {}};
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return 1;
  listen(listener, 2);
  const int light = accept(listener, nullptr, nullptr);
  std::thread([greedy = accept(listener, nullptr, nullptr)] {
    Mark mark;
    for (char byte = 0; read(greedy, &byte, 1) == 1;) work(1500, &mark);
  }).detach();

  std::deque<Mark> marks;
  for (char byte = 0; read(light, &byte, 1) == 1;) {
    for (const char kind : std::string_view(arguments[1]).substr(marks.size())) {
      std::thread(loop, kind, &marks.emplace_back()).detach();
    }
    byte = std::ranges::count(marks, false, [](Mark& mark) { return mark.load(); }) ? 'n' : 'y';
    if (byte == 'y') std::ranges::fill(marks, false);
    if (write(light, &byte, 1) != 1) return 1;
  }
}
