#include "gateway/seat_store.h"

#include "base/codec.h"
#include "base/hash.h"
#include "base/report.h"

namespace understudy::gateway {
namespace {

using Sealed = std::pair<uint64_t, Bytes>;  // With its hash.

}  // namespace

SeatStore::SeatStore(const Path& state) : file_(state.empty() ? Path() : state / "seats") {
  try {
    if (file_.empty() || !exists(file_)) return;
    const auto [hash, content] = decode<Sealed>(read_file(file_));
    if (hash != hash_of(content)) throw Error("it is damaged");
    groups_ = decode<decltype(groups_)>(content);
  } catch (const std::exception& error) {
    report_error("cannot read {}: {}. This gateway learns the seats from the replicas again",
                 file_.string(), error.what());
  }
}

std::optional<KnownSeats> SeatStore::recall(const std::string& group) const {
  const std::lock_guard lock(mutex_);
  const auto found = groups_.find(group);
  return found == groups_.end() ? std::nullopt : std::optional(found->second);
}

void SeatStore::keep(const std::string& group, KnownSeats known) {
  const std::lock_guard lock(mutex_);
  groups_.insert_or_assign(group, std::move(known));
  if (!file_.empty()) writer_.submit([this] { write(); });
}

void SeatStore::write() try {
  std::unique_lock lock(mutex_);
  const Bytes content = encode(groups_);
  lock.unlock();
  create_durable_folder(file_.parent_path());
  replace_file(file_, encode(Sealed(hash_of(content), content)));
} catch (const Error& error) {
  report_error("cannot store the seats: {}", error.what());
}

}  // namespace understudy::gateway
