#include "load/archive.h"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <numeric>
#include <random>

namespace understudy::load {
namespace {

constexpr const char* kTop = "archive";
constexpr size_t kFilesInFolder = 100;
constexpr size_t kFilesWithContent = 50'000;  // Of 37 KiB on average. Any more are empty.
constexpr uint64_t kLargeSize = 256 * kMiB;
constexpr size_t kProbeSize = 32 * kKiB;
constexpr size_t kPatchSize = 4 * kKiB;

struct Record {
  Path path;
  Content content;
};

std::string folder_name(size_t folder) {
  return fmt::format("folder{}", folder);
}

Record small_file(size_t number) {
  const uint64_t key = key_of({number, 1});
  const uint64_t percentile = key % 100;
  const uint64_t most = percentile < 70 ? 16 * kKiB : percentile < 98 ? 150 * kKiB : kMiB;
  return {{folder_name(number / kFilesInFolder), fmt::format("record-{}.dat", number)},
          {key, number < kFilesWithContent ? 1 + key / 100 % most : 0}};
}

Record large_file(size_t number) {
  return {{"", fmt::format("large{}", number)}, {key_of({number, 2}), kLargeSize}};
}

class ArchiveUser : public Session {
 public:
  using Session::Session;

 protected:
  size_t files() const { return workload().traffic.archive_files; }
  size_t folders() const { return (files() + kFilesInFolder - 1) / kFilesInFolder; }
  size_t end_of(size_t folder) const { return std::min(files(), (folder + 1) * kFilesInFolder); }

  Task open() override { return dialect().attach(top_, false); }

  Task inspect(size_t number) {
    const Record file = small_file(number);
    Facts facts;
    co_await dialect().look_up(file.path, facts);
    expect(facts.size == file.content.size, "{} has {} bytes, not {}", file.path.name, facts.size,
           file.content.size);
  }

  Task list(size_t folder) {
    const std::string name = folder_name(folder);
    Listing listing;
    co_await dialect().list(name, listing);
    for (size_t number = folder * kFilesInFolder; number < end_of(folder); ++number) {
      expect(listing.erase(small_file(number).path.name) == 1, "{} lacks file {}", name, number);
    }
    for (const char* dots : {".", ".."}) listing.erase(dots);
    expect(listing.empty(), "{} has {} names too many", name, listing.size());
  }

  Task open_record(Fid fid, const Record& file) {
    uint64_t inode = 0;
    co_await dialect().open(fid, file.path, inode);
  }

  Task read_part(Fid fid, const Record& file, uint64_t offset, size_t most) {
    const Content expected = file.content.part(offset, most);
    ByteView data;
    co_await dialect().read(fid, offset, expected.size, data);
    expected.check(data, file.path.name);
  }

 private:
  const std::string top_ = kTop;
};

// A few files are wanted far more than the rest, and they lie all over the tree.
class Browser final : public ArchiveUser {
 public:
  using ArchiveUser::ArchiveUser;

 private:
  Task operate() override {
    constexpr uint64_t kPrime = 2'654'435'761;
    const size_t number = random().zipf(files()) * kPrime % files();
    const size_t draw = random().below(100);
    if (draw < 5) return list(number / kFilesInFolder);
    return draw < 35 ? inspect(number) : fetch(number);
  }

  Task verify() override { return fetch(index() % files()); }

  Task fetch(size_t number) {
    const Record file = small_file(number);
    const Fid fid = new_fid();
    co_await open_record(fid, file);
    for (uint64_t offset = 0; offset < file.content.size; offset += kChunkSize) {
      co_await read_part(fid, file, offset, kChunkSize);
    }
    co_await close(fid);
  }
};

// Between them, these look at every file once.
class Walker final : public ArchiveUser {
 public:
  using ArchiveUser::ArchiveUser;

 private:
  bool may_operate() const override { return folder_ < folders(); }

  Task operate() override {
    const size_t folder = std::exchange(folder_, taken++);
    co_await list(folder);
    for (size_t number = folder * kFilesInFolder; number < end_of(folder); ++number) {
      co_await inspect(number);
    }
  }

  Task verify() override { return inspect(0); }

  static inline std::atomic<size_t> taken = 0;
  size_t folder_ = taken++;
};

class LargeFileUser : public ArchiveUser {
 public:
  using ArchiveUser::ArchiveUser;

 protected:
  Task open() override {
    co_await ArchiveUser::open();
    co_await open_record(fid_, file_);
  }

  Task operate() override {
    return read_part(fid_, file_, random().below(kLargeSize / kProbeSize) * kProbeSize, kProbeSize);
  }

  Task verify() override { return read_part(fid_, file_, 0, 1); }

  const Fid fid_ = new_fid();
  const Record file_ = large_file(index() % files());
};

// Between them, these overwrite the first large file with what it holds, in small pieces and in no
// order, before the traffic begins.
class Patcher final : public LargeFileUser {
 public:
  using LargeFileUser::LargeFileUser;

 private:
  Task open() override {
    co_await LargeFileUser::open();
    for (size_t i = 0; i < plan().depth; ++i) launch(patch());
  }

  bool may_operate() const override { return false; }

  Task patch() {
    static const std::vector<uint64_t> kOrder = [] {
      std::vector<uint64_t> order(kLargeSize / kPatchSize);
      std::iota(order.begin(), order.end(), 0);
      std::ranges::shuffle(order, std::mt19937());
      return order;
    }();
    for (size_t next = taken++; next < kOrder.size(); next = taken++) {
      const uint64_t offset = kOrder[next] * kPatchSize;
      co_await write(fid_, model_, offset, file_.content.part(offset, kPatchSize));
    }
  }

  static inline std::atomic<size_t> taken = 0;
  File model_{file_.path};
};

// Between them, these download it once.
class Streamer final : public LargeFileUser {
 public:
  using LargeFileUser::LargeFileUser;

 private:
  uint64_t start_of(size_t share) const {
    return kLargeSize / kPatchSize * share / workload().traffic.connections * kPatchSize;
  }

  bool may_operate() const override { return offset_ < start_of(share_ + 1); }

  Task operate() override {
    const size_t size = std::min(kChunkSize, start_of(share_ + 1) - offset_);
    return read_part(fid_, file_, std::exchange(offset_, offset_ + size), size);
  }

  static inline std::atomic<size_t> taken = 0;
  const size_t share_ = taken++;
  uint64_t offset_ = start_of(share_);
};

bool uses_large_files(ArchiveUse use) {
  return use != ArchiveUse::kBrowse && use != ArchiveUse::kWalk;
}

}  // namespace

void plant_archive(const Workload& workload) {
  namespace fs = std::filesystem;
  const Traffic& traffic = workload.traffic;
  if (!traffic.archive) throw Error("this preset needs no files beforehand");
  for (size_t number = 0; number < traffic.archive_files; ++number) {
    const Record file = (uses_large_files(*traffic.archive) ? large_file : small_file)(number);
    const fs::path path = fs::path(workload.export_path) / kTop / file.path.folder / file.path.name;
    if (number % kFilesInFolder == 0) create_directories(path.parent_path());
    const Fd fd(must(creat(path.c_str(), kFileMode), "cannot create {}", path.string()));
    Bytes bytes;
    file.content.append_to(bytes);
    for (ByteView rest = bytes; !rest.empty();) {
      rest = rest.subspan(
          must(::write(fd.get(), rest.data(), rest.size()), "cannot write {}", path.string()));
    }
  }
}

std::unique_ptr<Client> make_archive_user(Cell& cell, size_t index,
                                          const DialectMaker& make_dialect) {
  switch (cell.workload().traffic.archive.value()) {
    case ArchiveUse::kBrowse:
      return std::make_unique<Browser>(cell, index, make_dialect);
    case ArchiveUse::kWalk:
      return std::make_unique<Walker>(cell, index, make_dialect);
    case ArchiveUse::kProbe:
      return std::make_unique<LargeFileUser>(cell, index, make_dialect);
    case ArchiveUse::kPatch:
      return std::make_unique<Patcher>(cell, index, make_dialect);
    case ArchiveUse::kStream:
      return std::make_unique<Streamer>(cell, index, make_dialect);
  }
  return nullptr;
}

}  // namespace understudy::load
