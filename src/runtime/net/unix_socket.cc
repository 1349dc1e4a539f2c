#include "runtime/net/unix_socket.h"

#include <sys/un.h>

#include "runtime/fs/fs.h"
#include "runtime/host/host.h"
#include "runtime/kernel/process.h"
#include "runtime/net/network.h"
#include "runtime/net/system_log.h"

namespace understudy::runtime {
namespace {

Identity identity_of(const Thread& thread) {
  return {thread.process->pid, thread.credentials.uid.effective, thread.credentials.gid.effective};
}

bool is_abstract(const std::string& path) {
  return path.starts_with('\0');
}

std::string path_in(ByteView name) {
  if (family_of(name) != AF_UNIX || name.size() > sizeof(sockaddr_un)) fail(EINVAL);
  const std::string path(text_of(name.subspan(sizeof(sa_family_t))));
  return is_abstract(path) ? path : path.substr(0, path.find('\0'));
}

SocketName name_of(const std::string& path) {
  SocketName name = copy_of(bytes_of_value(sa_family_t{AF_UNIX}));
  append(name, bytes_of(path));
  if (!path.empty() && !is_abstract(path)) name.push_back(0);
  return name;
}

std::string unused_abstract_path(uint64_t hint) {
  for (;; ++hint) {
    std::string path = '\0' + fmt::format("{:05x}", hint & 0xfffff);
    if (!network.unix_names.contains(path)) return path;
  }
}

}  // namespace

UnixSocket::~UnixSocket() {
  network.unix_names.erase(key_);
}

void UnixSocket::pair(const Thread& thread, UnixSocket& first, UnixSocket& second) {
  first.peer_identity_ = second.peer_identity_ = identity_of(thread);
  join(first, second);
}

Result UnixSocket::bind(Thread& thread, ByteView name) {
  std::string path = path_in(name);
  if (!path_.empty()) return path.empty() ? 0 : -EINVAL;
  if (path.empty()) path = unused_abstract_path(id());

  std::string key = path;
  if (!is_abstract(path)) {
    const Result file = fs::create_socket_file(thread, path, ownership_.permissions);
    if (file < 0) return file == -EEXIST ? -EADDRINUSE : file;
    key = std::to_string(file);
  }
  if (!network.unix_names.emplace(key, Weak(*this)).second) return -EADDRINUSE;
  if (type() == SOCK_DGRAM && is_syslog_daemons(path) && !fs::is_jailed(thread))
    network.syslog = Weak(*this);
  key_ = std::move(key);
  path_ = std::move(path);
  return 0;
}

Result UnixSocket::find(Thread& thread, ByteView name, UnixSocket*& found) const {
  std::string key = path_in(name);
  if (key.empty()) return -EINVAL;
  if (!is_abstract(key)) {
    const Result file = fs::find_socket_file(thread, key);
    const auto bound = network.unix_names.find(std::to_string(file));
    if (file == -EACCES && is_syslog_daemons(key) && network.syslog.get()) return file;
    if ((file == -ENOENT || file == -EACCES) && fs::is_jailed(thread)) return file;
    // Those who log thus outlive the daemon, and may also start before it.
    if (is_system_log(key) &&
        (bound == network.unix_names.end() || bound->second == network.syslog)) {
      return type() == SOCK_DGRAM ? 0 : -EPROTOTYPE;
    }
    if (file < 0) return file;
    key = std::to_string(file);
  }
  const auto named = network.unix_names.find(key);
  if (named == network.unix_names.end()) return -ECONNREFUSED;
  found = named->second.get();
  if (found->type() == type()) return 0;
  return is_abstract(key) ? -ECONNREFUSED : -EPROTOTYPE;
}

Result UnixSocket::listen(Thread& thread, uint32_t backlog) {
  if (type() == SOCK_DGRAM) return -EOPNOTSUPP;
  if (key_.empty() || state_ == State::kConnected) return -EINVAL;
  peer_identity_ = identity_of(thread);
  start_listening(backlog);
  return 0;
}

Result UnixSocket::connect(Thread& thread, ByteView name) {
  if (type() == SOCK_DGRAM && family_of(name) == AF_UNSPEC) {
    state_ = State::kIdle;
    peer_ = {};
    logs_ = false;
    return 0;
  }
  UnixSocket* target = nullptr;
  if (const Result result = find(thread, name, target); result < 0) return result;
  logs_ = target == nullptr;
  if (type() != SOCK_DGRAM) return connect_to_listener(thread, *target);
  state_ = State::kConnected;
  peer_ = logs_ ? Weak<LocalSocket>() : Weak<LocalSocket>(*target);
  peer_path_ = logs_ ? path_in(name) : target->path_;
  return 0;
}

Result UnixSocket::connect_to_listener(const Thread& thread, UnixSocket& listener) {
  if (listener.state_ != State::kListening || listener.input_ended_) return -ECONNREFUSED;
  if (state_ != State::kIdle) return state_ == State::kConnected ? -EISCONN : -EINVAL;
  if (!listener.has_room_for(*this)) return -EAGAIN;

  const Ref<UnixSocket> other_end = make<UnixSocket>(type());
  other_end->options_ = listener.options_;
  other_end->path_ = peer_path_ = listener.path_;
  other_end->peer_path_ = path_;
  other_end->peer_identity_ = identity_of(thread);
  peer_identity_ = listener.peer_identity_;
  join(*this, *other_end);
  listener.enqueue(other_end);
  return 0;
}

Result UnixSocket::send(Thread& thread, Buffers& from, Envelope& envelope) {
  if (envelope.name.empty() && logs_ && !output_ended_) return log(thread, from, envelope);
  if (envelope.name.empty() || type() == SOCK_SEQPACKET) {
    return LocalSocket::send(thread, from, envelope);
  }
  if (type() == SOCK_STREAM) return state_ == State::kConnected ? -EISCONN : -EOPNOTSUPP;
  UnixSocket* target = nullptr;
  if (const Result result = find(thread, envelope.name, target); result < 0) return result;
  if (target == nullptr) return log(thread, from, envelope);
  if (target->state_ == State::kConnected && target->peer_.get() != this) return -EPERM;
  return send_datagram(*target, from, wrap(thread, envelope));
}

Result UnixSocket::log(Thread& thread, Buffers& from, Envelope& envelope) {
  const std::string path = envelope.name.empty() ? peer_path_ : path_in(envelope.name);
  UnixSocket* const daemon = path == kJournalSocket ? nullptr : network.syslog.get();
  return daemon != nullptr ? send_datagram(*daemon, from, wrap(thread, envelope))
                           : write_system_log(from);
}

SocketName UnixSocket::local_name() const {
  return name_of(path_);
}

std::optional<SocketName> UnixSocket::peer_name() const {
  if (state_ != State::kConnected) return std::nullopt;
  return name_of(peer_path_);
}

Socket::Condition UnixSocket::condition() const {
  Condition now = LocalSocket::condition();
  now.peer = peer_identity_;
  return now;
}

}  // namespace understudy::runtime
