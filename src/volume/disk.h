// The folder that holds a volume. All I/O goes through this, so that tests can cut the power.
#pragma once

#include <concepts>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/error.h"
#include "base/files.h"

namespace understudy::volume {

// Stored state fails its checksum or is missing; a transfer from a peer repairs it. A disk that is
// full or failing throws SystemError instead.
class Damaged : public Error {
 public:
  using Error::Error;
};

// Some file systems cannot tell, and one that lives in memory does not.
enum class Cached : uint8_t { kYes, kNo, kUnknown };

class DiskFile {
 public:
  virtual ~DiskFile() = default;

  // Returns the count, which is short only at the end of the file.
  virtual size_t read(MutableBytes into, uint64_t offset) = 0;
  // Reads all of it if that takes no wait for the device.
  virtual Cached read_cached(MutableBytes into, uint64_t offset) = 0;
  // Into the page cache, without waiting for it.
  virtual void start_reading(uint64_t offset, uint64_t length) = 0;
  virtual void write(ByteView bytes, uint64_t offset) = 0;
  // Sends a range to the device and waits. It promises nothing, but leaves sync() less to do.
  virtual void write_back(uint64_t offset, uint64_t length) = 0;
  virtual void sync() = 0;
  // The same for a range that begins on a block. What was written elsewhere is left waiting.
  virtual void sync(uint64_t offset, uint64_t length) = 0;
  // Makes later reads come from the device, whose content the page cache may hide.
  virtual void drop_cache() = 0;

  // Of one that was opened for kWrite: lets another writer open it, or excludes others again.
  virtual void set_shared(bool) {}

  virtual uint64_t size() = 0;
  // The space that it takes, holes left out.
  virtual uint64_t allocated() = 0;
  virtual bool is_hole(uint64_t offset, uint64_t length) = 0;
  // Gives a range back to the file system. False if that cannot be done.
  virtual bool punch_hole(uint64_t offset, uint64_t length) = 0;
};

enum class Access : uint8_t {
  kRead,
  kReadExactly,  // With no reading ahead by the kernel.
  kReadDevice,   // Whole blocks, past the page cache, which would hide rot and lose what it holds.
  kWrite,
  kMend,  // Writes beside the writer.
};

class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::string name() const = 0;
  // For kWrite: creates the file if need be, and excludes other writers until it is closed.
  // Otherwise: throws Damaged if it is missing.
  virtual std::unique_ptr<DiskFile> open(const std::string& file, Access access) = 0;
  // What cannot be read is zeros.
  virtual std::optional<Bytes> load(const std::string& file) = 0;
  // Atomic and durable.
  virtual void replace(const std::string& file, ByteView content) = 0;
  virtual void remove(const std::string& file) = 0;
  // Takes a step towards keeping so much of the disk from other users, and returns how much is
  // kept.
  virtual uint64_t reserve(uint64_t bytes) = 0;
  // Makes the folder's present names durable.
  virtual void sync_names() = 0;
  // No two calls on one folder overlap, whichever processes make them.
  virtual void exclusively(const std::function<void()>& work) = 0;
};

// Converts from a Path, which is what everything but a test passes.
class Folder {
 public:
  Folder(const Path& path);
  template <std::derived_from<Disk> Kind>
  Folder(std::shared_ptr<Kind> disk) : disk_(std::move(disk)) {}

  Disk* operator->() const { return disk_.get(); }

 private:
  std::shared_ptr<Disk> disk_;
};

}  // namespace understudy::volume
