#include "runtime/net/inet_socket.h"

#include <algorithm>

#include "runtime/host/host.h"
#include "runtime/kernel/thread.h"
#include "runtime/net/lookup.h"
#include "runtime/net/network.h"

namespace understudy::runtime {
namespace {

constexpr uint16_t kFirstUnprivilegedPort = 1024;
constexpr uint16_t kFirstEphemeralPort = 32768;
constexpr uint16_t kEphemeralPorts = 28232;

// A configured user other than root has no other way to the capability.
bool may_bind(const Credentials& who, uint16_t port) {
  return port == 0 || port >= kFirstUnprivilegedPort || who.can(CAP_NET_BIND_SERVICE) ||
         (host.server.uid != 0 && who.uid.effective == host.server.uid);
}

}  // namespace

InetSocket::~InetSocket() {
  if (holds_port_) network.ports.erase({local_.port, Weak(*this)});
}

Result InetSocket::bind(Thread& thread, ByteView name) {
  const InetAddress address = InetAddress::parse(family(), name);
  if (!address.is_local()) {
    notice("the server tried to bind to {}: use 0.0.0.0 or the virtual address", address.text());
    return -EADDRNOTAVAIL;
  }
  if (!may_bind(thread.credentials, address.port)) return -EACCES;
  if (local_.port != 0) return -EINVAL;
  local_ = address;
  bound_to_ = address.address;
  if (address.port == 0) {
    return options_.number(SOL_IP, IP_BIND_ADDRESS_NO_PORT) != 0 ? 0 : ensure_port();
  }
  const bool may_reuse = options_.number(SOL_SOCKET, SO_REUSEADDR) != 0 ||
                         options_.number(SOL_SOCKET, SO_REUSEPORT) != 0;
  if (conflicts() || (is_tcp() && !may_reuse && meets_outbound_connection(address.port))) {
    local_ = InetAddress::any(family());
    bound_to_ = local_.address;
    return -EADDRINUSE;
  }
  take_port();
  return 0;
}

// Its socket may have been closed.
bool InetSocket::meets_outbound_connection(uint16_t port) const {
  return std::ranges::any_of(host.server.virtual_address.all(), [&](const IpAddress& own) {
    return covers({own, port}) && network.streams.has_outbound_from({own, port});
  });
}

void InetSocket::take_port() {
  network.ports.emplace(local_.port, Weak(*this));
  holds_port_ = true;
}

bool InetSocket::may_draw(uint16_t port, const InetAddress& peer) const {
  if (!is_tcp() || peer.port == 0) {
    return holders_of(type(), port, 1).empty() && !(is_tcp() && meets_outbound_connection(port));
  }
  const auto leaves_room = [&](const InetSocket* holder) {
    return holder->shares_port_ && holder->remote_ != peer;
  };
  return std::ranges::all_of(holders_of(type(), port), leaves_room) &&
         network.streams.may_draw({{peer.source_for_destination(), port}, peer});
}

Result InetSocket::ensure_port(const InetAddress& peer) {
  for (int tries = 0; local_.port == 0; ++tries) {
    if (tries == kEphemeralPorts) return -EADDRINUSE;
    const uint16_t port = kFirstEphemeralPort + network.ports_drawn++ % kEphemeralPorts;
    if (!may_draw(port, peer)) continue;
    local_.port = port;
    shares_port_ = is_tcp() && peer.port != 0;
    take_port();
  }
  return 0;
}

void InetSocket::leave_shared_port() {
  if (!std::exchange(shares_port_, false)) return;
  network.ports.erase({std::exchange(local_.port, 0), Weak(*this)});
  holds_port_ = false;
}

std::vector<InetSocket*> InetSocket::holders_of(int type, uint16_t port, size_t most) {
  std::vector<InetSocket*> holders;
  for (auto held = network.ports.lower_bound({port, {}});
       held != network.ports.end() && held->first == port && holders.size() < most; ++held) {
    InetSocket* const holder = held->second.get();
    if (holder != nullptr && holder->type() == type) holders.push_back(holder);
  }
  return holders;
}

std::vector<InetSocket*> InetSocket::candidates_for(int type, const InetAddress& destination) {
  if (!destination.is_local()) return {};
  std::vector<InetSocket*> found = holders_of(type, destination.port);
  std::erase_if(found, [&](const InetSocket* each) { return !each->covers(destination); });
  std::ranges::stable_sort(found, {}, &InetSocket::rank);
  std::ranges::reverse(found);
  return found;
}

bool InetSocket::covers(const InetAddress& destination) const {
  if (!local_.is_any()) return local_.address == destination.address;
  if (local_.is_v4()) return destination.is_v4();
  return !destination.is_v4() || options_.number(SOL_IPV6, IPV6_V6ONLY) == 0;
}

bool InetSocket::conflicts() const {
  const std::vector<InetSocket*> holders = holders_of(type(), local_.port);
  return std::any_of(holders.begin(), holders.end(), [&](const InetSocket* other) {
    const auto both_have = [&](int option) {
      return options_.number(SOL_SOCKET, option) != 0 &&
             other->options_.number(SOL_SOCKET, option) != 0;
    };
    if (other == this || other->stands_by_) return false;
    if (!covers(other->local_) && !other->covers(local_)) return false;
    return (!both_have(SO_REUSEPORT) || other->ownership_.uid != ownership_.uid) &&
           (!both_have(SO_REUSEADDR) || other->state_ == State::kListening);
  });
}

Result InetSocket::address_to(const InetAddress& destination) {
  if (ensure_port(destination) < 0) return -EADDRNOTAVAIL;
  if (local_.is_any()) local_.address = destination.source_for_destination();
  remote_ = destination;
  return 0;
}

std::optional<SocketName> InetSocket::peer_name() const {
  if (state_ != State::kConnected) return std::nullopt;
  return remote_.name(family());
}

bool InetSocket::is_outbound(const InetAddress& destination) {
  return !destination.is_local() && destination.address.is_unicast() && destination.has_route() &&
         network.outbound.contains(destination);
}

Result InetSocket::refuse(int error, std::string_view doing, const InetAddress& destination) {
  const std::string where = destination.text();
  if (destination.is_local()) {
    return unsupported(ECONNREFUSED, "{} to {}, where none of the server's own processes listens",
                       doing, where);
  }
  if (!destination.address.is_unicast()) {
    return unsupported(error, "{} to {}: \"outbound\" can list only hosts", doing, where);
  }
  if (!destination.has_route()) {
    return unsupported(error, "{} to {}: the server has no virtual address of that family", doing,
                       where);
  }
  return unsupported(error, "{} to {}, which the group's \"outbound\" setting does not list", doing,
                     where);
}

bool InetSocket::is_name_server(const InetAddress& address) {
  return address.port == kDnsPort;
}

Result InetSocket::ask_name_server(const InetAddress& server, Bytes message) {
  if (!is_dns_lookup(message)) return refuse(EPERM, "sending anything but a DNS lookup", server);
  if (network.dns_questions.size() >= most_dns_questions()) return -ENOBUFS;
  const uint64_t request =
      host.requests.ask(DnsQuestion{server.address, type() == SOCK_STREAM, std::move(message)});
  network.dns_questions[request] = {Weak(*this), server};
  return 0;
}

void InetSocket::save(Writer& writer) const {
  LocalSocket::save(writer);
  writer(local_, remote_, bound_to_, holds_port_, shares_port_, stands_by_);
}

void InetSocket::load(Reader& reader) {
  LocalSocket::load(reader);
  reader(local_, remote_, bound_to_, holds_port_, shares_port_, stands_by_);
}

}  // namespace understudy::runtime
