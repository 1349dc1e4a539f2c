// A disk in memory that really loses what was not synced, and can fail at any step.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>
#include <random>
#include <set>

#include "volume/disk.h"
#include "volume/inode.h"

namespace understudy::volume {

class SimulatedDisk : public Disk {
 public:
  // After so many more changes, every change fails with this errno until recover().
  void fail_after(uint64_t steps, int code = EIO) {
    steps_left_ = steps;
    failure_ = code;
  }
  void recover() { steps_left_.reset(); }
  std::function<void()> on_write_back;

  // Each unsynced sector and name survives or not on its own.
  void lose_power(std::mt19937_64& random) {
    const double survival = std::array{0.0, 0.5, 0.95}[random() % 3];
    std::bernoulli_distribution survives(survival);
    std::set<std::string> all;
    for (const auto& [name, content] : names_) all.insert(name);
    for (const auto& [name, content] : durable_names_) all.insert(name);
    for (const std::string& name : all) {
      if (random() % 2 == 0) continue;
      durable_names_.erase(name);
      if (names_.contains(name)) durable_names_[name] = names_[name];
    }
    names_ = durable_names_;
    for (const auto& [name, content] : names_) {
      std::erase_if(content->unsynced, [&](uint64_t) { return !survives(random); });
      content->sync();
      content->current = content->durable;
    }
    recover();
  }

  // Another disk, holding what this one shows now.
  std::shared_ptr<SimulatedDisk> clone() const {
    auto copy = std::make_shared<SimulatedDisk>();
    for (const auto& [name, content] : names_) copy->put(name, content->current);
    copy->durable_names_ = copy->names_;
    return copy;
  }

  Bytes& content(const std::string& file) { return names_.at(file)->current; }
  bool is_durable(const std::string& file, uint64_t offset) const {
    return !names_.at(file)->unsynced.contains(offset / kSector);
  }
  // Reading it fails until it is written.
  void spoil_sector(const std::string& file, uint64_t offset) {
    names_.at(file)->unreadable.insert(offset / kSector);
  }
  // The byte reads as it should until the file's cache is dropped.
  void rot_behind_cache(const std::string& file, uint64_t offset) {
    names_.at(file)->hidden_rot.insert(offset);
  }
  // From now on it has a page cache, which holds what is read, and several threads may read.
  void empty_cache() { cached_.emplace(); }
  uint64_t cached_blocks() const { return cached_.value().size(); }
  uint64_t unannounced_reads() const { return unannounced_reads_; }
  uint64_t syncs() const { return syncs_; }
  uint64_t reads() const { return reads_; }
  uint64_t bytes_read() const { return bytes_read_; }

  std::string name() const override { return "/simulated"; }

  std::unique_ptr<DiskFile> open(const std::string& file, Access access) override {
    if (!names_.contains(file)) {
      if (access != Access::kWrite) throw Damaged("{} is missing", file);
      step();
      put(file, {});
    }
    return std::make_unique<File>(*this, names_[file]);
  }

  std::optional<Bytes> load(const std::string& file) override {
    if (!names_.contains(file)) return std::nullopt;
    return content(file);
  }

  void replace(const std::string& file, ByteView content) override {
    step();
    put(file, copy_of(content));
    sync_names();
  }

  void remove(const std::string& file) override {
    step();
    names_.erase(file);
  }

  uint64_t reserve(uint64_t bytes) override { return bytes; }

  void sync_names() override {
    step();
    ++syncs_;
    durable_names_ = names_;
  }

  void exclusively(const std::function<void()>& work) override { work(); }

 private:
  static constexpr uint64_t kSector = 512;

  struct Content {
    void sync(uint64_t offset = 0, uint64_t end = UINT64_MAX) {
      for (auto sector = unsynced.lower_bound(offset / kSector);
           sector != unsynced.end() && *sector * kSector < end; sector = unsynced.erase(sector)) {
        durable.resize(std::max(durable.size(), (*sector + 1) * kSector));
        std::copy_n(&current[*sector * kSector], kSector, &durable[*sector * kSector]);
      }
    }

    Bytes current;
    Bytes durable;
    std::set<uint64_t> unsynced;
    std::set<uint64_t> unreadable;
    std::set<uint64_t> holes;
    std::set<uint64_t> hidden_rot;
  };

  class File : public DiskFile {
   public:
    File(SimulatedDisk& disk, std::shared_ptr<Content> content)
        : disk_(disk), content_(std::move(content)) {}

    size_t read(MutableBytes into, uint64_t offset) override {
      const std::lock_guard lock(disk_.reading_);
      const Bytes& bytes = content_->current;
      if (offset >= bytes.size()) return 0;
      const auto bad = content_->unreadable.lower_bound(offset / kSector);
      if (bad != content_->unreadable.end() && *bad * kSector < offset + into.size()) {
        throw SystemError(EIO, "cannot read the simulated disk");
      }
      const size_t count = std::min(into.size(), bytes.size() - offset);
      std::copy_n(&bytes[offset], count, into.begin());
      ++disk_.reads_;
      disk_.bytes_read_ += count;
      const bool is_missing = disk_.cached_ && !disk_.cached_->contains({content_.get(), offset});
      if (is_missing && started_.erase(offset) == 0) ++disk_.unannounced_reads_;
      for (size_t at = 0; disk_.cached_ && at < count; at += kBlockSize) {
        disk_.cached_->emplace(content_.get(), offset + at);
      }
      return count;
    }

    Cached read_cached(MutableBytes into, uint64_t offset) override {
      if (!disk_.cached_) return Cached::kUnknown;
      for (size_t at = 0; at < into.size(); at += kBlockSize) {
        const std::lock_guard lock(disk_.reading_);
        if (!disk_.cached_->contains({content_.get(), offset + at})) return Cached::kNo;
      }
      read(into, offset);
      return Cached::kYes;
    }

    void start_reading(uint64_t offset, uint64_t) override {
      const std::lock_guard lock(disk_.reading_);
      started_.insert(offset);
    }

    void drop_cache() override {
      for (const uint64_t offset : std::exchange(content_->hidden_rot, {})) {
        content_->current[offset] ^= 1;
      }
    }

    void write(ByteView bytes, uint64_t offset) override {
      disk_.step();
      const uint64_t end = offset + bytes.size();
      content_->current.resize(std::max(content_->current.size(), end));
      std::copy(bytes.begin(), bytes.end(), &content_->current[offset]);
      for (; offset < end; offset += kSector) {
        content_->unsynced.insert(offset / kSector);
        content_->unreadable.erase(offset / kSector);
        content_->holes.erase(offset / kSector);
      }
    }

    void write_back(uint64_t, uint64_t) override {
      disk_.step();
      if (disk_.on_write_back) disk_.on_write_back();
    }

    void sync() override {
      disk_.step();
      ++disk_.syncs_;
      content_->sync();
    }

    void sync(uint64_t offset, uint64_t length) override {
      disk_.step();
      ++disk_.syncs_;
      content_->sync(offset, offset + length);
    }

    uint64_t size() override { return content_->current.size(); }
    uint64_t allocated() override { return size() - content_->holes.size() * kSector; }
    bool is_hole(uint64_t, uint64_t) override { return false; }

    bool punch_hole(uint64_t offset, uint64_t length) override {
      const uint64_t end = std::min(offset + length, size());
      if (offset < end) write(Bytes(end - offset), offset);
      for (; offset < end; offset += kSector) content_->holes.insert(offset / kSector);
      return true;
    }

   private:
    SimulatedDisk& disk_;
    std::shared_ptr<Content> content_;
    std::set<uint64_t> started_;
  };

  void put(const std::string& file, const Bytes& bytes) {
    names_[file] = std::make_shared<Content>(Content{bytes, bytes, {}});
  }

  void step() {
    if (!steps_left_) return;
    if (*steps_left_ == 0) throw SystemError(failure_, "cannot write to the simulated disk");
    --*steps_left_;
  }

  std::map<std::string, std::shared_ptr<Content>> names_;
  std::map<std::string, std::shared_ptr<Content>> durable_names_;
  std::optional<uint64_t> steps_left_;
  int failure_ = EIO;
  uint64_t syncs_ = 0;
  uint64_t reads_ = 0;
  uint64_t bytes_read_ = 0;
  uint64_t unannounced_reads_ = 0;
  std::mutex reading_;
  std::optional<std::set<std::pair<const Content*, uint64_t>>> cached_;
};

}  // namespace understudy::volume
