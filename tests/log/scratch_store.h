// A Store in a temporary folder, behind blocking calls.
#pragma once

#include <algorithm>
#include <cstdlib>
#include <optional>

#include "base/error.h"
#include "base/temporary_folder.h"
#include "log/disk/sectors.h"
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

  Recovered reopen(std::optional<Foothold> checkpoint = {}) {
    Store::Options options = options_;
    options.checkpoint = checkpoint;
    store_.emplace(folder(), loop_, options);
    return store_->take_recovered();
  }

  uint64_t submit(std::vector<Record> records) {
    store_->submit(Write{++serial_, std::move(records)});
    store_->flush();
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

  // The file and the offset at which these bytes start.
  std::pair<Path, size_t> find(ByteView bytes) const {
    for (const Path& path : segments()) {
      const Bytes sectors = read_file(path);
      Bytes content(content_before(sectors.size()));
      copy_content(sectors, 0, content);
      const size_t at = text_of(content).find(text_of(bytes));
      if (at != std::string_view::npos) return {path, offset_of_content(at)};
    }
    throw Error("those bytes are in no file");
  }

 private:
  void collect() {
    for (DiskResult& result : store_->await_results()) {
      if (const auto* written = std::get_if<Written>(&result)) written_ = written->serial;
      if (auto* read = std::get_if<ReadBack>(&result)) read_ = std::move(*read);
    }
  }

  const Store::Options options_;
  const TemporaryFolder folder_;
  EventLoop loop_;
  uint64_t serial_ = 0;
  uint64_t written_ = 0;
  ReadBack read_;
  std::optional<Store> store_;
};

}  // namespace understudy::log::testing
