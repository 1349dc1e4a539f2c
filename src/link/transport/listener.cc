// Admits callers. One without the key gets a bounded share of descriptors, memory, time and log.
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <list>
#include <map>
#include <set>

#include "base/report.h"
#include "link/transport/connection.h"
#include "link/transport/socket.h"

namespace understudy::link {
namespace {

constexpr size_t kMostStrangers = 256;
constexpr Duration kHandshakePatience = 3s;
constexpr int kAcceptsPerTurn = 8;
constexpr size_t kMostAddressesNamed = 16;

Fd listen_on(Endpoint endpoint) {
  Fd socket = make_socket();
  must(socket.get(), "cannot create a socket");
  const int on = 1;
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in address = to_sockaddr(endpoint);
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      listen(socket.get(), SOMAXCONN) == 0) {
    return socket;
  }
  const int code = errno;
  throw Error("cannot listen on {}: {}", format_endpoint(endpoint),
              code == EADDRINUSE ? "the port is taken; is this node running already?"
              : code == EADDRNOTAVAIL
                  ? "this host lacks that address; check --name and the node's \"address\""
                  : std::strerror(code));
}

}  // namespace

class Listener::Door {
 public:
  Door(Switchboard& board, Endpoint address, std::string group, std::string name, Accept accept,
       uint32_t newest_version)
      : board_(board),
        group_(std::move(group)),
        name_(std::move(name)),
        accept_(std::move(accept)),
        newest_version_(newest_version),
        socket_(listen_on(address)),
        spare_(open_file("/dev/null", O_RDONLY)) {
    board_.loop().watch(socket_.get(), EPOLLIN, [this](uint32_t) {
      for (int i = 0; i < kAcceptsPerTurn && answer();) ++i;
    });
  }

  ~Door() { board_.loop().forget(socket_.get()); }

  Endpoint address() const {
    sockaddr_in address{};
    socklen_t size = sizeof address;
    getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&address), &size);
    return from_sockaddr(address);
  }

 private:
  struct Stranger {
    Endpoint address;
    std::optional<Handshake> handshake;
  };

  bool answer() {
    sockaddr_in caller{};
    socklen_t size = sizeof caller;
    Fd socket(accept4(socket_.get(), reinterpret_cast<sockaddr*>(&caller), &size,
                      SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) {
      if (errno == EMFILE || errno == ENFILE) turn_away();
      return false;
    }
    if (strangers_.size() >= kMostStrangers) evict();
    const auto stranger = strangers_.emplace(strangers_.end());
    stranger->address = from_sockaddr(caller);
    stranger->handshake.emplace(
        board_, std::move(socket), kHandshakePatience,
        Handshake::Ends{[this, stranger](const Hello& hello, Wire::Handle wire) {
                          Connection::answer(board_, dismiss(stranger), hello, newest_version_,
                                             std::move(wire), std::bind_front(&Door::admit, this));
                        },
                        [this, stranger](const Handshake::Failure& failure) {
                          const Ipv4 address = dismiss(stranger).address;
                          if (failure.kind == Handshake::Failure::Kind::kWrongKey)
                            note_wrong_key(address);
                        }});
    return true;
  }

  Endpoint dismiss(std::list<Stranger>::iterator stranger) {
    const Endpoint address = stranger->address;
    strangers_.erase(stranger);
    return address;
  }

  // Out of descriptors. A caller left in the queue would keep the loop spinning.
  void turn_away() {
    if (!strangers_.empty()) return evict();
    spare_.reset();
    Fd(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC)).reset();
    spare_.reset(open("/dev/null", O_RDONLY | O_CLOEXEC));
  }

  // The oldest from the busiest address, so that a flood pushes out only its own.
  void evict() {
    std::map<Ipv4, size_t> calls;
    for (const auto& stranger : strangers_) ++calls[stranger.address.address];
    strangers_.erase(std::max_element(
        strangers_.begin(), strangers_.end(), [&](const auto& left, const auto& right) {
          return calls[left.address.address] < calls[right.address.address];
        }));
  }

  void admit(const Hello& hello, Link link) {
    if (!can_speak(hello.version, hello.purpose)) {
      throw Error(
          "it runs Understudy {}, which speaks no protocol before {}, so not {}: upgrade the "
          "node that calls",
          UNDERSTUDY_VERSION, kOldestProtocolVersion, hello.version);
    }
    if (hello.group != group_ || hello.receiver != name_) {
      throw Error("it is {} \"{}\"{}: use the same configuration on all nodes",
                  group_.empty() ? "gateway" : "replica", name_,
                  group_.empty() ? "" : " of group \"" + group_ + "\"");
    }
    if (link.is_mirrors() && hello.purpose != Purpose::kAdmin &&
        hello.purpose != Purpose::kTransfer) {
      throw Error("{}", kMirrorsOnlyRead);
    }
    accept_(hello, std::move(link));
  }

  void note_wrong_key(Ipv4 address) {
    if (named_.size() >= kMostAddressesNamed || !named_.insert(address).second) return;
    report_warning(
        "a caller at {} offered a key that this node lacks: if it is one of ours, copy "
        "one key file to every node",
        format_address(address));
  }

  Switchboard& board_;
  const std::string group_;
  const std::string name_;
  const Accept accept_;
  const uint32_t newest_version_;
  const Fd socket_;
  Fd spare_;
  std::list<Stranger> strangers_;  // Oldest first.
  std::set<Ipv4> named_;
};

Listener::Listener(Hub& hub, Endpoint address, std::string group, std::string name, Accept accept,
                   uint32_t newest_version)
    : door_(std::make_unique<Door>(hub.switchboard(), address, std::move(group), std::move(name),
                                   std::move(accept), newest_version)) {}

Listener::~Listener() = default;

Endpoint Listener::address() const {
  return door_->address();
}

}  // namespace understudy::link
