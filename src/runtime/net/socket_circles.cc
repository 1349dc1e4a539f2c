// Frees Unix sockets that were passed over each other and then closed. Each holds the next, so
// counting references would keep them for ever, with any connection or lock that they carry.
#include <map>

#include "runtime/kernel/kernel.h"
#include "runtime/net/local_socket.h"
#include "runtime/net/network.h"

namespace understudy::runtime {

std::vector<const File*> LocalSocket::carried_files() const {
  std::vector<const File*> files;
  for (const Parcel& parcel : inbox_) {
    for (const Ref<File>& file : parcel.files) files.push_back(file.get());
  }
  for (const Ref<Socket>& waiting : backlog_) files.push_back(waiting.get());
  return files;
}

void LocalSocket::suspect_circles() const {
  network.may_have_circles |= network.carriers.contains(Weak(*this));
}

void LocalSocket::descriptor_closed(Pid process) {
  Socket::descriptor_closed(process);
  suspect_circles();
}

// It visits all that is in flight, so entries that change none of that are spared it.
void LocalSocket::free_circles() {
  std::erase_if(network.carriers, [](const Weak<LocalSocket>& carrier) {
    return carrier.get() == nullptr || carrier.get()->carried_files().empty();
  });
  std::map<uint64_t, uint32_t> times_carried;  // By id.
  for (const Weak<LocalSocket>& carrier : network.carriers) {
    for (const File* file : carrier.get()->carried_files()) ++times_carried[file->id()];
  }

  std::map<uint64_t, LocalSocket*> unreached;
  std::vector<LocalSocket*> reached;
  for (const Weak<LocalSocket>& carrier : network.carriers) {
    LocalSocket* const socket = carrier.get();
    if (socket->references() > times_carried[socket->id()]) {
      reached.push_back(socket);
    } else {
      unreached[socket->id()] = socket;
    }
  }
  for (size_t next = 0; next < reached.size(); ++next) {
    for (const File* file : reached[next]->carried_files()) {
      if (const auto found = unreached.extract(file->id())) reached.push_back(found.mapped());
    }
  }

  // A blocked call may be the last owner, and lets go without a word.
  network.may_have_circles =
      std::ranges::any_of(reached,
                          [&](const auto* one) { return times_carried[one->id()] != 0; }) &&
      std::ranges::any_of(kernel.threads, [&](const auto& entry) {
        const auto* held = dynamic_cast<const LocalSocket*>(entry.second->call.file.get());
        return held && times_carried[held->id()] != 0 && network.carriers.contains(Weak(*held));
      });

  // All are taken out before any is released, which may destroy the others.
  std::vector<std::vector<Ref<File>>> dropped;
  for (const auto& [id, socket] : unreached) {
    for (Parcel& parcel : socket->inbox_) dropped.push_back(std::exchange(parcel.files, {}));
  }
}

}  // namespace understudy::runtime
