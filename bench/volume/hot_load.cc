// The hot group's file traffic on one thread: 156 MB/s written and 250 MB/s read, in the unaligned
// pieces that 9P makes. Beside it run checkpoints, write-back, and a stand-in for the log.
#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "base/worker.h"
#include "benchmarks.h"
#include "volume/stored.h"
#include "volume/volume.h"

namespace understudy::volume {
namespace {

constexpr uint64_t kPiece = 65'512;
constexpr uint64_t kPiecesPerFile = 8;
constexpr uint64_t kWritesPerSecond = 156'000'000 / kPiece;
constexpr double kReadsPerWrite = 250.0 / 156;
constexpr auto kCheckpointEvery = 2s;

class Files {
 public:
  virtual ~Files() = default;
  virtual void recreate(uint64_t file) = 0;
  virtual void write(uint64_t file, uint64_t offset, ByteView bytes) = 0;
  virtual void read(uint64_t file, uint64_t offset, MutableBytes into) = 0;
  virtual void write_back() = 0;
  // Returns the background's part, which returns the bytes written, if it knows.
  virtual std::function<uint64_t()> cut() = 0;
};

class VolumeFiles : public Files {
 public:
  VolumeFiles(const Path& folder, uint64_t count)
      : volume_(folder, [this](auto job) { helper_.submit(std::move(job)); }), inodes_(count) {}

  void recreate(uint64_t file) override {
    const std::string name = std::to_string(file);
    volume_.files().unlink(kRootInode, name, {});
    inodes_[file] = volume_.files().create(kRootInode, name, {.mode = S_IFREG}, {});
  }
  void write(uint64_t file, uint64_t offset, ByteView bytes) override {
    volume_.files().write(inodes_[file], offset, bytes, Clock::now().time_since_epoch());
  }
  void read(uint64_t file, uint64_t offset, MutableBytes into) override {
    volume_.files().read(inodes_[file], offset, into);
  }
  void write_back() override { volume_.write_back(); }
  std::function<uint64_t()> cut() override {
    return [draft = volume_.cut(1, {})] {
      const uint64_t bytes = draft->write();
      draft->commit();
      return bytes;
    };
  }

 private:
  Volume volume_;
  std::vector<Inode> inodes_;
  Worker helper_;
};

class PlainFiles : public Files {
 public:
  PlainFiles(Path folder, uint64_t count) : folder_(std::move(folder)), files_(count) {}

  void recreate(uint64_t file) override {
    const Path path = folder_ / std::to_string(file);
    std::filesystem::remove(path);
    files_[file] = std::make_shared<Fd>(open_file(path, O_RDWR | O_CREAT));
  }
  void write(uint64_t file, uint64_t offset, ByteView bytes) override {
    write_at(files_[file]->get(), bytes, offset);
    changed_.push_back(file);
  }
  void read(uint64_t file, uint64_t offset, MutableBytes into) override {
    read_at(files_[file]->get(), into, offset);
  }
  void write_back() override {}
  std::function<uint64_t()> cut() override {
    std::set<std::shared_ptr<Fd>> changed;
    for (const uint64_t file : std::exchange(changed_, {})) changed.insert(files_[file]);
    return [this, changed] {
      for (const auto& file : changed) ::fdatasync(file->get());
      sync_directory(folder_);
      return 0;
    };
  }

 private:
  Path folder_;
  std::vector<std::shared_ptr<Fd>> files_;
  std::vector<uint64_t> changed_;
};

// Appends to a file until it is full, and then mostly overwrites it and sometimes starts it again.
class Traffic {
 public:
  Traffic(Files& files, uint64_t count) : files_(files), pieces_(count, kPiecesPerFile) {
    for (uint64_t file = 0; file < count; ++file) {
      files.recreate(file);
      for (uint64_t i = 0; i < kPiecesPerFile; ++i) files.write(file, i * kPiece, content_);
    }
  }

  void write() {
    const uint64_t file = random_() % pieces_.size();
    if (pieces_[file] == kPiecesPerFile && random_() % 8 == 0) {
      files_.recreate(file);
      pieces_[file] = 0;
    }
    const uint64_t piece =
        pieces_[file] < kPiecesPerFile ? pieces_[file]++ : random_() % kPiecesPerFile;
    files_.write(file, piece * kPiece, content_);
  }

  void read() {
    const uint64_t file = random_() % pieces_.size();
    files_.read(file, random_() % pieces_[file] * kPiece, buffer_);
  }

 private:
  Files& files_;
  std::vector<uint64_t> pieces_;
  std::mt19937_64 random_{1};
  Bytes content_ = random_bytes(kPiece);
  Bytes buffer_ = Bytes(kPiece);
};

void time_log_writes(const std::stop_token& stop, const Path& path, std::vector<double>& samples) {
  alignas(kBlockSize) static std::array<uint8_t, 16 * kKiB> record;
  replace_file(path, Bytes(64 * record.size()));
  const Fd file = open_file(path, O_WRONLY | O_DIRECT | O_DSYNC);
  for (uint64_t i = 0; !stop.stop_requested(); ++i) {
    samples.push_back(
        milliseconds_of([&] { write_at(file.get(), record, i % 64 * record.size()); }));
    std::this_thread::sleep_for(1ms);
  }
}

// Of this thread so far. Unlike times, the count does not depend on what else the machine runs.
uint64_t reads_and_writes() {
  const std::string text(text_of(read_file("/proc/thread-self/io")));
  const auto count = [&](const char* name) {
    return std::stoull(text.substr(text.find(name) + std::strlen(name)));
  };
  return count("syscr:") + count("syscw:");
}

struct Samples {
  std::vector<double> write, read, cut, background, log;
  uint64_t bytes_written = 0;
};

void run(Files& files, Traffic& traffic, const HotLoad& load, Samples& samples) {
  std::atomic<bool> checkpointing = false;
  Worker background;
  const Instant start = Clock::now();
  Instant next_cut = start + kCheckpointEvery;
  for (uint64_t i = 0; i < load.seconds * kWritesPerSecond; ++i) {
    std::this_thread::sleep_until(start + Duration(1s) * i / kWritesPerSecond);
    samples.write.push_back(milliseconds_of([&] { traffic.write(); }));
    while (samples.read.size() < kReadsPerWrite * i) {
      samples.read.push_back(milliseconds_of([&] { traffic.read(); }));
    }
    if (Clock::now() < next_cut || checkpointing.exchange(true)) continue;
    next_cut = Clock::now() + kCheckpointEvery;
    std::function<uint64_t()> finish;
    samples.cut.push_back(milliseconds_of([&] { finish = files.cut(); }));
    background.submit([&, finish] {
      samples.background.push_back(milliseconds_of([&] { samples.bytes_written += finish(); }));
      checkpointing = false;
    });
  }
  while (checkpointing) std::this_thread::sleep_for(1ms);
  samples.bytes_written += files.cut()();
}

void print_row(std::string_view name, const std::vector<double>& samples, int seconds) {
  const double total = std::accumulate(samples.begin(), samples.end(), 0.0);
  fmt::print("{:<22} {:>9.3f} {:>9.3f} {:>9.3f} {:>9.1f} {:>7.1f}%\n", name,
             percentile(samples, 0.5), percentile(samples, 0.99), percentile(samples, 0.999),
             percentile(samples, 1), total / seconds / 10);
}

}  // namespace

void measure_hot_load(const Path& folder, const HotLoad& load) {
  std::unique_ptr<Files> files;
  if (load.plain) {
    files = std::make_unique<PlainFiles>(folder, load.files);
  } else {
    create(folder, {}, 1, {});
    files = std::make_unique<VolumeFiles>(folder, load.files);
  }
  Traffic traffic(*files, load.files);
  files->cut()();
  Samples samples;
  const uint64_t calls_before = reads_and_writes();
  {
    const std::jthread log(time_log_writes, folder / "log", std::ref(samples.log));
    const std::jthread flusher([&](const std::stop_token& stop) {
      for (; load.write_back && !stop.stop_requested(); std::this_thread::sleep_for(100ms)) {
        files->write_back();
      }
    });
    run(*files, traffic, load, samples);
  }
  fmt::print("{:<22} {:>9} {:>9} {:>9} {:>9} {:>8}\n", "ms", "p50", "p99", "p99.9", "worst",
             "busy");
  print_row("write of 64 KiB", samples.write, load.seconds);
  print_row("read of 64 KiB", samples.read, load.seconds);
  print_row("cut", samples.cut, load.seconds);
  print_row("checkpoint, background", samples.background, load.seconds);
  print_row("log write", samples.log, load.seconds);
  fmt::print("system calls per read or write: {:.1f}\n",
             static_cast<double>(reads_and_writes() - calls_before) /
                 (samples.write.size() + samples.read.size()));
  if (load.plain) return;
  fmt::print("bytes written per byte of content: {:.2f}; file: {} MiB for at most {} MiB\n",
             static_cast<double>(samples.bytes_written) / (samples.write.size() * kPiece),
             std::filesystem::file_size(folder / "files") / kMiB,
             load.files * kPiecesPerFile * kPiece / kMiB);
}

}  // namespace understudy::volume
