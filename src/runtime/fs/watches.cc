#include "runtime/fs/watches.h"

#include <sys/ioctl.h>

#include <deque>

#include "runtime/fs/calls.h"
#include "runtime/fs/path.h"
#include "runtime/fs/permissions.h"
#include "runtime/kernel/closing.h"
#include "runtime/kernel/descriptors.h"
#include "runtime/kernel/guest.h"
#include "runtime/kernel/memory_room.h"
#include "runtime/kernel/thread.h"

namespace understudy::runtime::fs {
namespace {

class Watcher;

struct Watch {
  int32_t number = 0;
  uint32_t mask = 0;
};

auto& watches = *new std::map<NodeKey, std::map<Weak<Watcher>, Watch>>;
uint32_t last_cookie = 0;

// It keeps at least the latest kLeastKept.
class HandleNames {
 public:
  struct Name {
    Inode directory = 0;
    std::string name;
  };

  void note(Inode file, Name name) {
    if (recent_.size() == kLeastKept) older_ = std::exchange(recent_, {});
    recent_[file] = std::move(name);
  }

  void forget(Inode file) {
    recent_.erase(file);
    older_.erase(file);
  }

  const Name* find(Inode file) const {
    for (const auto* names : {&recent_, &older_}) {
      if (const auto found = names->find(file); found != names->end()) return &found->second;
    }
    return nullptr;
  }

  void fields(auto& archive) { archive(recent_, older_); }

 private:
  static constexpr size_t kLeastKept = 16'384;

  std::map<Inode, Name> recent_;
  std::map<Inode, Name> older_;
};

auto& handle_names = *new HandleNames;

struct Event {
  int32_t watch = 0;
  uint32_t mask = 0;
  uint32_t cookie = 0;
  std::string name;

  bool operator==(const Event&) const = default;
  void fields(auto& archive) { archive(watch, mask, cookie, name); }

  uint32_t room_for_name() const {
    constexpr size_t kUnit = sizeof(inotify_event);
    return name.empty() ? 0 : (name.size() / kUnit + 1) * kUnit;
  }
  size_t size() const { return sizeof(inotify_event) + room_for_name(); }
};

class Watcher : public Saved<Watcher, File> {
 public:
  static constexpr std::string_view kKind = "inotify";

  using Saved::Saved;
  ~Watcher() override {
    while (!files_.empty()) forget(files_.begin()->first);
  }

  Result add(const NodeKey& file, uint32_t mask) {
    const auto watched = watches.find(file);
    if (watched != watches.end() && watched->second.contains(Weak(*this))) {
      if (mask & IN_MASK_CREATE) return -EEXIST;
      Watch& watch = watched->second.at(Weak(*this));
      watch.mask = mask | (mask & IN_MASK_ADD ? watch.mask : 0);
      return watch.number;
    }
    if (files_.size() >= kMostWatches) return -ENOSPC;
    if (!may_make_objects()) return -ENOMEM;
    do {
      last_number_ = last_number_ % INT32_MAX + 1;
    } while (!files_.emplace(last_number_, file).second);
    watches[file][Weak(*this)] = {last_number_, mask};
    return last_number_;
  }

  Result remove(int32_t number) {
    if (!files_.contains(number)) return -EINVAL;
    forget(number);
    queue({number, IN_IGNORED});
    return 0;
  }

  void follow(int32_t number, const NodeKey& file) { files_.at(number) = file; }

  void queue(Event event) {
    if (events_.size() >= kMostQueuedEvents) return overflow();
    if (!events_.empty() && events_.back() == event) return;
    events_.push_back(std::move(event));
    notify(kReadable);
  }

  void overflow() {
    if (std::exchange(has_overflowed_, true)) return;
    events_.push_back({-1, IN_Q_OVERFLOW});
    notify(kReadable);
  }

  Result read(Thread&, Buffers& into, Offset) override {
    if (events_.empty()) return -EAGAIN;
    size_t count = 0;
    for (; !events_.empty() && events_.front().size() <= into.size(); events_.pop_front()) {
      Event& event = events_.front();
      if (event.mask == IN_Q_OVERFLOW) has_overflowed_ = false;
      const uint32_t room = event.room_for_name();
      count += into.fill_with(
          std::array{static_cast<uint32_t>(event.watch), event.mask, event.cookie, room});
      event.name.resize(room);
      count += into.fill_from(bytes_of(event.name));
    }
    return count == 0 ? -EINVAL : static_cast<Result>(count);
  }

  Result ioctl(Thread& thread, uint32_t request, uint64_t argument) override {
    if (request != FIONREAD) return File::ioctl(thread, request, argument);
    uint32_t size = 0;
    for (const Event& event : events_) size += event.size();
    guest::write(argument, size);
    return 0;
  }

  uint32_t ready(const Thread&) const override { return events_.empty() ? 0 : kReadable; }
  bool is_pollable() const override { return true; }
  std::string link_text() const override { return "anon_inode:inotify"; }

  void fields(auto& archive) { archive(files_, last_number_, events_, has_overflowed_); }

 private:
  void forget(int32_t number) {
    const auto watched = watches.find(files_.extract(number).mapped());
    watched->second.erase(Weak(*this));
    if (watched->second.empty()) watches.erase(watched);
  }

  std::map<int32_t, NodeKey> files_;
  int32_t last_number_ = 0;
  std::deque<Event> events_;
  bool has_overflowed_ = false;
};

// Watches that have a bit of `unless` are left out. A name may be costly to find.
void tell(const NodeKey& file, uint32_t event, const std::function<std::string()>& name = {},
          uint32_t cookie = 0, uint32_t unless = 0) {
  const auto watched = watches.find(file);
  if (watched == watches.end()) return;
  const bool is_lost = !Closing::may_tell_watchers(watched->second.size());
  if (is_lost && Closing::repeats(event | unless, file.inode, static_cast<uint64_t>(file.device)))
    return;
  std::optional<std::string> found;
  for (const auto& [watcher, watch] : std::vector(watched->second.begin(), watched->second.end())) {
    if (!(watch.mask & event & IN_ALL_EVENTS) || (watch.mask & unless) || !watcher.get()) continue;
    if (is_lost) {
      watcher.get()->overflow();
      continue;
    }
    if (!found) found = name ? name() : "";
    watcher.get()->queue({watch.number, event, cookie, *found});
    if (watch.mask & IN_ONESHOT) watcher.get()->remove(watch.number);
  }
}

uint32_t with_kind(uint32_t event, const Node& file) {
  return event | (file.is_directory() && event != IN_MOVE_SELF ? IN_ISDIR : 0);
}

NodeKey watched_key(const Node& file) {
  return file.key().device == Device::kHost ? watched_host_file(file.path()) : file.key();
}

void announce_by_handles_name(const VolumeNode& file, uint32_t event) {
  const HandleNames::Name* known = handle_names.find(file.inode());
  if (known) tell({Device::kVolume, known->directory}, event, [&] { return known->name; });
}

void end_watches(const NodeKey& file) {
  tell(file, IN_DELETE_SELF);
  const auto watched = watches.find(file);
  if (watched == watches.end()) return;
  for (const auto& [watcher, watch] : std::vector(watched->second.begin(), watched->second.end())) {
    if (watcher.get()) watcher.get()->remove(watch.number);
  }
}

Watcher& watcher_at(Thread& thread, int descriptor) {
  File* file = find_file(thread, descriptor);
  auto* watcher = dynamic_cast<Watcher*>(file);
  if (!watcher) fail(file ? EINVAL : EBADF);
  return *watcher;
}

}  // namespace

void announce(Node& file, uint32_t event) {
  if (watches.empty()) return;
  const VolumeNode* own = VolumeNode::from(file);
  if (!own) return announce_to_own_watchers(file, event);
  if (!own->is_directory() && own->name().empty()) announce_by_handles_name(*own, event);
  const NodeKey directory{Device::kVolume,
                          own->is_directory() ? own->attributes().parent : own->directory()};
  if (watches.contains(directory)) {
    const auto name = [&] {
      return own->is_directory() ? std::string(last_name_of(own->path())) : own->name();
    };
    const bool is_linked = own->attributes().links != 0;
    if (own->is_directory() ? is_linked : !own->name().empty()) {
      tell(directory, with_kind(event, file), name, 0, is_linked ? 0 : IN_EXCL_UNLINK);
    }
  }
  announce_to_own_watchers(file, event);
}

void announce_to_own_watchers(const Node& file, uint32_t event) {
  tell(watched_key(file), with_kind(event, file));
}

void announce_name(const Node& directory, std::string_view name, const Node& file, uint32_t event,
                   uint32_t cookie) {
  const auto copy = [&] { return std::string(name); };
  tell(directory.key(), with_kind(event, file), copy, cookie);
  const Inode inode = file.key().inode;
  if (event == IN_MOVED_TO && handle_names.find(inode))
    handle_names.note(inode, {directory.key().inode, copy()});
}

void note_handle_made(const VolumeNode& file) {
  if (!file.name().empty()) handle_names.note(file.inode(), {file.directory(), file.name()});
}

std::optional<std::pair<Inode, std::string>> name_at_handle(Inode file) {
  const HandleNames::Name* known = handle_names.find(file);
  return known ? std::optional(std::pair(known->directory, known->name)) : std::nullopt;
}

uint32_t new_cookie() {
  return last_cookie = last_cookie % UINT32_MAX + 1;
}

void announce_lost_name(const Node& file) {
  announce_to_own_watchers(file, IN_ATTRIB);
  handle_names.forget(file.key().inode);
  if (file.key().device == Device::kHost) end_watches(watched_key(file));
}

NodeKey watched_host_file(std::string_view path) {
  return {Device::kHost, inode_for_path(path)};
}

void move_watches(const NodeKey& from, const NodeKey& to) {
  auto moved = watches.extract(from);
  if (!moved) return;
  end_watches(to);
  for (const auto& [watcher, watch] : moved.mapped()) watcher.get()->follow(watch.number, to);
  moved.key() = to;
  watches.insert(std::move(moved));
}

void end_watches_if_gone(const Node& file) {
  if (watches.contains(file.key()) && file.attributes().links == 0) end_watches(file.key());
}

void save_watches(Writer& writer) {
  writer(watches, last_cookie, handle_names);
}

void load_watches(Reader& reader) {
  reader(watches, last_cookie, handle_names);
}

Result sys_inotify_init(Thread& thread) {
  return sys_inotify_init1(thread, 0);
}

Result sys_inotify_init1(Thread& thread, int flags) {
  if (flags & ~(IN_CLOEXEC | IN_NONBLOCK)) return -EINVAL;
  return install_file(thread, make<Watcher>(O_RDONLY | (flags & IN_NONBLOCK)),
                      (flags & IN_CLOEXEC) != 0);
}

Result sys_inotify_add_watch(Thread& thread, int descriptor, Address path, uint32_t mask) {
  constexpr uint32_t kKnown = IN_ALL_EVENTS | IN_UNMOUNT | IN_Q_OVERFLOW | IN_IGNORED | IN_ONLYDIR |
                              IN_DONT_FOLLOW | IN_EXCL_UNLINK | IN_MASK_CREATE | IN_MASK_ADD |
                              IN_ISDIR | IN_ONESHOT;
  if (mask == 0 || (mask & ~kKnown)) return -EINVAL;
  Watcher& watcher = watcher_at(thread, descriptor);
  if ((mask & IN_MASK_ADD) && (mask & IN_MASK_CREATE)) return -EINVAL;
  const Place place = resolve_existing(thread, AT_FDCWD, path,
                                       lookup_for(mask & IN_DONT_FOLLOW ? AT_SYMLINK_NOFOLLOW : 0));
  if ((mask & IN_ONLYDIR) && !place.node->is_directory()) return -ENOTDIR;
  require_access(thread.credentials, *place.node, R_OK);
  return watcher.add(watched_key(*place.node), mask);
}

Result sys_inotify_rm_watch(Thread& thread, int descriptor, int32_t watch) {
  return watcher_at(thread, descriptor).remove(watch);
}

}  // namespace understudy::runtime::fs
