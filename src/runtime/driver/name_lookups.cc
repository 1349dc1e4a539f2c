#include "runtime/driver/name_lookups.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "base/error.h"

namespace understudy::runtime {
namespace {

constexpr Duration kLongestWait = 30s;  // The most that resolv.conf can ask for.

}  // namespace

NameLookups::~NameLookups() {
  for (const auto& [number, exchange] : exchanges_) loop_.forget(exchange.socket.get());
}

bool NameLookups::ask(ByteView request, uint32_t version, Done done) {
  const auto decoded = decode<HostQuestion>(request, {}, version);
  const auto* question = std::get_if<DnsQuestion>(&decoded);
  if (question == nullptr) return false;
  exchanges_[++last_number_] = {
      .began = Clock::now(),
      .over_tcp = question->over_tcp,
      .silence = encode(DnsSilence{}, version),
      .done = std::move(done),
      .unsent = question->over_tcp ? with_dns_length(question->message) : question->message};
  try {
    dial(last_number_, question->server);
  } catch (const SystemError&) {
    finish(last_number_, {});
  }
  // So those for a dead name server give way before the runtime stops asking the others.
  while (exchanges_.size() > most_dns_questions(version) / 2) give_up_oldest();
  return true;
}

void NameLookups::dial(uint64_t number, const IpAddress& server) {
  Exchange& exchange = exchanges_.at(number);
  const int type = exchange.over_tcp ? SOCK_STREAM : SOCK_DGRAM;
  Fd made(must(socket(server.family(), type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "socket"));
  if (connect_socket(made.get(), {server, kDnsPort}) < 0 && errno != EINPROGRESS) {
    throw SystemError(errno, "connect");
  }
  loop_.watch(made.get(), exchange.unsent.empty() ? EPOLLIN : EPOLLOUT, [this, number](uint32_t) {
    try {
      if (auto reply = advance(exchanges_.at(number))) finish(number, std::move(*reply));
    } catch (const SystemError& error) {
      if (error.code() != EAGAIN) finish(number, {});
    }
  });
  exchange.socket = std::move(made);
}

std::optional<Bytes> NameLookups::advance(Exchange& exchange) {
  const int socket = exchange.socket.get();
  if (Bytes& unsent = exchange.unsent; !unsent.empty()) {
    const ssize_t sent = must(send(socket, unsent.data(), unsent.size(), MSG_NOSIGNAL), "send");
    unsent.erase(unsent.begin(), unsent.begin() + sent);
    if (unsent.empty()) loop_.change(socket, EPOLLIN);
    return std::nullopt;
  }
  Bytes room(UINT16_MAX);
  const ByteView piece =
      ByteView(room).first(must(recv(socket, room.data(), room.size(), 0), "recv"));
  if (!exchange.over_tcp || piece.empty()) return copy_of(piece);
  append(exchange.received, piece);
  const std::optional<ByteView> reply = first_dns_message(exchange.received);
  return reply ? std::optional(copy_of(*reply)) : std::nullopt;
}

void NameLookups::finish(uint64_t number, Bytes answer) {
  Exchange exchange = std::move(exchanges_.extract(number).mapped());
  if (exchange.socket) loop_.forget(exchange.socket.get());
  loop_.post(std::bind_front(std::move(exchange.done), std::move(answer)));
}

void NameLookups::give_up_oldest() {
  finish(exchanges_.begin()->first, exchanges_.begin()->second.silence);
}

void NameLookups::give_up_old(Instant now) {
  while (!exchanges_.empty() && exchanges_.begin()->second.began + kLongestWait <= now) {
    give_up_oldest();
  }
}

}  // namespace understudy::runtime
