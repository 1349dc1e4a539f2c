#include "volume/disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <atomic>
#include <thread>

#include "base/time.h"
#include "base/unreadable.h"
#include "volume/inode.h"
#include "volume/whole_extents.h"

namespace understudy::volume {
namespace {

// A killed runtime keeps its lock until the last of its processes has gone.
constexpr auto kLockPatience = 10s;
// Linux takes only so much advice in one call. Most devices allow more than this.
constexpr uint64_t kLeastAdvice = 128 * kKiB;
constexpr const char* kReserveFile = "reserve";
constexpr uint64_t kMostReservedAtOnce = kGiB;

class LocalFile : public DiskFile {
 public:
  LocalFile(Path path, int flags) : path_(std::move(path)), fd_(open_file(path_, flags)) {}

  void prepare_to_write() { write_back_fd_ = open_file(path_, O_WRONLY); }
  void keep_extents_whole() { extents_ = WholeExtents::of(fd_); }
  void read_exactly() { ::posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_RANDOM); }

  void lock() {
    const Instant deadline = Clock::now() + kLockPatience;
    while (::flock(fd_.get(), LOCK_EX | LOCK_NB) != 0) {
      if (errno != EWOULDBLOCK) fail("lock", errno);
      if (Clock::now() > deadline) {
        throw Error("{} is in use by another process; stop that one first", path_.string());
      }
      std::this_thread::sleep_for(2ms);
    }
  }

  void set_shared(bool is_shared) override {
    if (!is_shared) return lock();
    if (::flock(fd_.get(), LOCK_UN) != 0) fail("unlock", errno);
  }

  size_t read(MutableBytes into, uint64_t offset) override {
    try {
      return read_at(fd_.get(), into, offset);
    } catch (const SystemError& error) {
      fail("read", error.code());
    }
  }

  Cached read_cached(MutableBytes into, uint64_t offset) override {
    if (!can_tell_) return Cached::kUnknown;
    const iovec piece{into.data(), into.size()};
    const ssize_t count = ::preadv2(fd_.get(), &piece, 1, offset, RWF_NOWAIT);
    if (count == std::ssize(into)) return Cached::kYes;
    if (count >= 0 || errno != EOPNOTSUPP) return Cached::kNo;
    can_tell_ = false;
    return Cached::kUnknown;
  }

  void start_reading(uint64_t offset, uint64_t length) override {
    for (uint64_t done = 0; done < length; done += kLeastAdvice) {
      ::posix_fadvise(fd_.get(), offset + done, length - done, POSIX_FADV_WILLNEED);
    }
  }

  void write(ByteView bytes, uint64_t offset) override {
    try {
      if (extents_) extents_->prepare({offset, offset + bytes.size()});
      write_at(fd_.get(), bytes, offset);
    } catch (const SystemError& error) {
      fail("write", error.code());
    }
  }

  void write_back(uint64_t offset, uint64_t length) override {
    constexpr unsigned kWriteAndWait =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if (::sync_file_range(write_back_fd_.get(), offset, length, kWriteAndWait) != 0)
      fail("write", errno);
  }

  void sync() override {
    if (::fdatasync(fd_.get()) != 0) fail("sync", errno);
  }

  // Only a mapping has a call for that. No page of it is touched. The server may have used up the
  // host's mappings or addresses, which must not fail a checkpoint.
  void sync(uint64_t offset, uint64_t length) override {
    void* const range = ::mmap(nullptr, length, PROT_NONE, MAP_SHARED, fd_.get(), offset);
    if (range == MAP_FAILED) return sync();
    const int error = ::msync(range, length, MS_SYNC) == 0 ? 0 : errno;
    ::munmap(range, length);
    if (error != 0) fail("sync", error);
  }

  void drop_cache() override { ::posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_DONTNEED); }

  uint64_t size() override { return status().st_size; }
  uint64_t allocated() override { return status().st_blocks * S_BLKSIZE; }

  bool is_hole(uint64_t offset, uint64_t length) override {
    const auto [start, end] = returnable(offset, length);
    if (start >= end) return true;
    const off_t data = ::lseek(fd_.get(), start, SEEK_DATA);
    return data < 0 ? errno == ENXIO : static_cast<uint64_t>(data) >= end;
  }

  // On a full disk, splitting an extent can itself fail.
  bool punch_hole(uint64_t offset, uint64_t length) override {
    const auto [start, end] = returnable(offset, length);
    if (start >= end) return true;
    if (extents_) extents_->forget({start, end});
    return ::fallocate(fd_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, end - start) ==
           0;
  }

 protected:
  int fd() const { return fd_.get(); }

  [[noreturn]] void fail(std::string_view action, int code) const {
    throw SystemError(code, fmt::format("cannot {} {}", action, path_.string()));
  }

 private:
  WholeExtents::Range returnable(uint64_t offset, uint64_t length) const {
    const WholeExtents::Range range{offset, offset + length};
    return extents_ ? WholeExtents::within(range) : range;
  }

  struct stat status() const {
    struct stat found {};
    if (::fstat(fd_.get(), &found) != 0) fail("inspect", errno);
    return found;
  }

  Path path_;
  Fd fd_;
  // Linux reports a failed write once to each open file. If write_back() shared fd_, it could take
  // the report from a concurrent sync(), which would then claim success.
  Fd write_back_fd_;
  std::unique_ptr<WholeExtents> extents_;
  std::atomic<bool> can_tell_ = true;  // What is cached.
};

class DirectFile : public LocalFile {
 public:
  // A file system that refuses direct reads leaves them to the page cache.
  explicit DirectFile(Path path) : LocalFile(std::move(path), O_RDONLY) {
    ::fcntl(fd(), F_SETFL, O_DIRECT);
  }

  size_t read(MutableBytes into, uint64_t offset) override {
    aligned_.resize(into.size() / kBlockSize);
    const ssize_t count = ::pread(fd(), aligned_.data(), into.size(), offset);
    if (count < 0 && errno == EINVAL && ::fcntl(fd(), F_SETFL, 0) == 0) {
      return LocalFile::read(into, offset);
    }
    if (count < 0) fail("read", errno);
    std::memcpy(into.data(), aligned_.data(), count);
    return count;
  }

  Cached read_cached(MutableBytes, uint64_t) override { return Cached::kUnknown; }

 private:
  struct alignas(kBlockSize) Block {
    std::array<uint8_t, kBlockSize> bytes;
  };

  std::vector<Block> aligned_;
};

class LocalDisk : public Disk {
 public:
  explicit LocalDisk(const Path& path) : path_(std::filesystem::absolute(path)) {}

  std::string name() const override { return path_.string(); }

  std::unique_ptr<DiskFile> open(const std::string& file, Access access) override {
    if (access == Access::kWrite) {
      create_durable_folder(path_);
    } else if (is_missing(file)) {
      throw Damaged("{} is missing", (path_ / file).string());
    }
    if (access == Access::kRead || access == Access::kReadExactly) {
      auto opened = std::make_unique<LocalFile>(path_ / file, O_RDONLY);
      if (access == Access::kReadExactly) opened->read_exactly();
      return opened;
    }
    if (access == Access::kReadDevice) return std::make_unique<DirectFile>(path_ / file);
    auto opened = std::make_unique<LocalFile>(path_ / file, O_RDWR | O_CREAT);
    opened->prepare_to_write();
    if (access == Access::kWrite) {
      opened->lock();
      opened->keep_extents_whole();
    }
    return opened;
  }

  std::optional<Bytes> load(const std::string& file) override {
    if (is_missing(file)) return std::nullopt;
    return read_remains(path_ / file).content;
  }

  void replace(const std::string& file, ByteView content) override {
    replace_file(path_ / file, content);
  }

  void remove(const std::string& file) override {
    if (is_missing(file)) return;
    must(::unlink((path_ / file).c_str()), "cannot remove {}", (path_ / file).string());
  }

  // It leaves the log at least as much as it takes. Room that is refused is asked for again.
  uint64_t reserve(uint64_t bytes) override {
    const Path name = path_ / kReserveFile;
    if (bytes == 0) ::unlink(name.c_str());
    const Fd file(bytes == 0 ? -1 : ::open(name.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    struct stat status {};
    struct statvfs disk {};
    if (!file || ::fstat(file.get(), &status) != 0 || ::fstatvfs(file.get(), &disk) != 0) return 0;
    const uint64_t kept = status.st_size;
    if (bytes <= kept) return ::ftruncate(file.get(), bytes) == 0 ? bytes : kept;
    const uint64_t more = std::min(bytes - kept, kMostReservedAtOnce);
    if (disk.f_bavail * disk.f_frsize < 2 * more) return kept;
    return ::fallocate(file.get(), 0, kept, more) == 0 ? kept + more : kept;
  }

  void sync_names() override { sync_directory(path_); }

  void exclusively(const std::function<void()>& work) override {
    const Fd folder = open_file(path_, O_RDONLY | O_DIRECTORY);
    while (::flock(folder.get(), LOCK_EX) != 0) {
      if (errno != EINTR) throw SystemError(errno, fmt::format("cannot lock {}", name()));
    }
    // Closing would not do: a process forked meanwhile has the descriptor too.
    const auto unlock = [](const Fd* locked) { ::flock(locked->get(), LOCK_UN); };
    const std::unique_ptr<const Fd, decltype(unlock)> guard(&folder);
    work();
  }

 private:
  // access() would ignore the capability by which an export reads another user's folder.
  bool is_missing(const std::string& file) const {
    struct stat status {};
    return ::stat((path_ / file).c_str(), &status) != 0 && errno == ENOENT;
  }

  Path path_;
};

}  // namespace

Folder::Folder(const Path& path) : disk_(std::make_shared<LocalDisk>(path)) {}

}  // namespace understudy::volume
