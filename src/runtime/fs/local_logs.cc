#include "runtime/fs/local_logs.h"

#include <fcntl.h>

#include <algorithm>

#include "base/error.h"
#include "base/time.h"

namespace understudy::runtime::fs {
namespace {

// A busy server wakes the thread once for all that it writes in this time.
constexpr Duration kGathering = 10ms;

// What a file, and each folder on the way to it, is taken to cost. This bounds their number.
constexpr uint64_t kCostOfName = 16 * kKiB;

// With this much in the queue, it stops gathering.
constexpr size_t kUrgent = kMiB;

// A file that floods the queue does not cost the others their lines.
constexpr size_t kQuietFile = 256 * kKiB;
constexpr size_t kKeptForQuietFiles = 4 * kMiB;

constexpr size_t kMostRefusedFiles = 1024;

LocalLogs* instance = nullptr;

Bytes mark_of_loss(uint64_t count, std::string_view what) {
  return copy_of(bytes_of(fmt::format(
      "\n[understudy: the disk was too slow or full; {} {} were dropped]\n", count, what)));
}

struct StoredFile {
  std::filesystem::file_time_type written;
  Path path;
  uint64_t cost = 0;
};

std::vector<StoredFile> files_below(const Path& folder) {
  std::vector<StoredFile> files;
  std::error_code failure;
  for (std::filesystem::recursive_directory_iterator file(folder, failure); file != end(file);
       file.increment(failure)) {
    const uintmax_t size = file->file_size(failure);
    if (failure) continue;
    files.push_back(
        {file->last_write_time(failure), file->path(), size + kCostOfName * (file.depth() + 1)});
  }
  return files;
}

void remove_with_empty_folders(Path path, const Path& top) {
  std::error_code ignored;
  while (path != top && std::filesystem::remove(path, ignored)) path = path.parent_path();
}

}  // namespace

void start_local_logs(const Path& folder) {
  instance = new LocalLogs(folder);
}

LocalLogs& local_logs() {
  return *instance;
}

LocalLogs::LocalLogs(Path folder) : folder_(std::move(folder)), thread_([this] { run(); }) {}

LocalLogs::~LocalLogs() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void LocalLogs::write(const std::string& path, ByteView bytes) {
  // Reading a mapped file may find the volume damaged, and the logs are then flushed.
  Bytes kept = copy_of(bytes.first(std::min(bytes.size(), kMostQueued)));
  const std::lock_guard lock(mutex_);
  const auto found = queue_.find(path);
  const bool is_new = found == queue_.end();
  if (is_new && queued_bytes_ >= kMostQueued + kKeptForQuietFiles) {
    unqueued_ += bytes.size();
    return;
  }
  Queued& queued = is_new ? queue_[path] : found->second;
  const bool is_quiet = queued.bytes.size() + kept.size() <= kQuietFile;
  const size_t most = kMostQueued + (is_quiet ? kKeptForQuietFiles : 0);
  // The mark goes where the gap is, so nothing follows a drop.
  const size_t room = queued.dropped > 0 ? 0 : most - std::min(most, queued_bytes_);
  kept.resize(std::min(kept.size(), room));
  queued.dropped += bytes.size() - kept.size();
  const size_t before = queued_bytes_;
  queued_bytes_ += kept.size() + (is_new ? path.size() + sizeof queued : 0);
  append(queued.bytes, kept);
  if ((before == 0 && !writing_) || (before < kUrgent && queued_bytes_ >= kUrgent)) {
    changed_.notify_all();
  }
}

void LocalLogs::flush() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, 1s, [this] { return queue_.empty() && !writing_; });
}

void LocalLogs::run() {
  std::unique_lock lock(mutex_);
  for (;;) {
    changed_.wait(lock, [this] { return !queue_.empty() || stopping_; });
    if (queue_.empty()) return;
    std::map<std::string, Queued> batch = std::exchange(queue_, {});
    queued_bytes_ = 0;
    if (const uint64_t lost = std::exchange(unqueued_, 0)) {
      append(batch[kConsoleLog].bytes, mark_of_loss(lost, "bytes of other logs"));
    }
    writing_ = true;
    lock.unlock();
    for (auto& [path, queued] : batch) append_to_file(path, queued);
    batch.clear();
    lock.lock();
    changed_.wait_for(lock, kGathering, [this] { return queued_bytes_ >= kUrgent; });
    writing_ = false;
    changed_.notify_all();
  }
}

void LocalLogs::append_to_file(const std::string& path, Queued& queued) {
  if (queued.dropped > 0) append(queued.bytes, mark_of_loss(queued.dropped, "bytes"));
  const auto refused = refused_.extract(path);
  const Bytes mark = refused ? mark_of_loss(refused.mapped(), "bytes") : Bytes();
  queued.bytes.insert(queued.bytes.begin(), mark.begin(), mark.end());
  if (stored_ + queued.bytes.size() >= kMostStored) remove_oldest();
  const Path file = folder_.string() + path;
  std::error_code ignored;
  const uintmax_t size = std::filesystem::file_size(file, ignored);
  if (size == static_cast<uintmax_t>(-1)) {
    std::filesystem::create_directories(file.parent_path(), ignored);
  } else if (size >= kLargestFile) {
    std::filesystem::rename(file, file.string() + ".1", ignored);
  }
  const bool is_new = size >= kLargestFile;
  const uint64_t names = is_new ? std::count(path.begin(), path.end(), '/') : 0;
  stored_ += queued.bytes.size() + kCostOfName * names;
  const Fd log(open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, 0640));
  const size_t written =
      log ? std::max<ssize_t>(::write(log.get(), queued.bytes.data(), queued.bytes.size()), 0) : 0;
  if (!log) remove_with_empty_folders(file.parent_path(), folder_);
  if (written == queued.bytes.size() || refused_.size() >= kMostRefusedFiles) return;
  const bool is_marked = written >= mark.size();
  refused_[path] =
      queued.bytes.size() - std::max(written, mark.size()) + (is_marked ? 0 : refused.mapped());
}

// Frees a quarter, so that the folder is seldom read.
void LocalLogs::remove_oldest() {
  std::vector<StoredFile> files = files_below(folder_);
  std::sort(files.begin(), files.end(),
            [](const StoredFile& a, const StoredFile& b) { return a.written < b.written; });
  stored_ = 0;
  for (const StoredFile& file : files) stored_ += file.cost;
  for (const StoredFile& file : files) {
    if (stored_ <= kMostStored / 4 * 3) break;
    remove_with_empty_folders(file.path, folder_);
    stored_ -= file.cost;
  }
}

}  // namespace understudy::runtime::fs
