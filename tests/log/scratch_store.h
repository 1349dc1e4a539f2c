// A Store in a temporary folder, behind blocking calls.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <optional>

#include "base/error.h"
#include "base/temporary_folder.h"
#include "log/disk/store.h"

namespace understudy::log::testing {

class ScratchStore {
 public:
  explicit ScratchStore(const Store::Options& options = {16 * kKiB, 64 * kKiB})
      : options_(options) {}

  const Path& folder() const { return folder_.path(); }
  Store& operator*() { return *store_; }
  Store* operator->() { return &*store_; }
  void close() { store_.reset(); }

  Recovered reopen() {
    store_.emplace(
        folder(),
        [this] {
          const std::lock_guard lock(mutex_);
          woken_ = true;
          wake_.notify_one();
        },
        options_);
    return store_->take_recovered();
  }

  uint64_t submit(std::vector<Record> records) {
    store_->submit(Write{++serial_, std::move(records)});
    return serial_;
  }

  void await(uint64_t serial) {
    while (written_ < serial) collect();
  }

  void write(std::vector<Record> records) { await(submit(std::move(records))); }

  std::vector<Entry> read(Index first, Index last) {
    store_->submit(Read{++serial_, first, last});
    while (read_.serial != serial_) collect();
    return std::move(read_.entries);
  }

  std::vector<Path> segments() const {
    std::vector<Path> paths;
    for (const auto& item : std::filesystem::directory_iterator(folder_ / "current")) {
      if (item.path().extension() == ".segment") paths.push_back(item.path());
    }
    std::sort(paths.begin(), paths.end());
    return paths;
  }

 private:
  void collect() {
    {
      std::unique_lock lock(mutex_);
      wake_.wait(lock, [this] { return std::exchange(woken_, false); });
    }
    for (DiskResult& result : store_->take_results()) {
      if (const auto* written = std::get_if<Written>(&result)) written_ = written->serial;
      if (auto* read = std::get_if<ReadBack>(&result)) read_ = std::move(*read);
    }
  }

  const Store::Options options_;
  const TemporaryFolder folder_;
  std::mutex mutex_;
  std::condition_variable wake_;
  bool woken_ = false;
  uint64_t serial_ = 0;
  uint64_t written_ = 0;
  ReadBack read_;
  std::optional<Store> store_;
};

}  // namespace understudy::log::testing
