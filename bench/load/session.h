// A session with a file server, whose operations check each reply against a model of the file.
#pragma once

#include <array>

#include "load/cell.h"
#include "load/dialect.h"

namespace understudy::load {

struct File {
  struct Times {
    uint64_t modified = 0;
    uint64_t changed = 0;
    uint64_t after_writes = 0;
  };

  struct Lock {
    Client* holder = nullptr;
    bool in_motion = false;
  };

  Path path;
  uint64_t key = 0;  // Of its content.
  uint64_t inode = 0;
  uint64_t size = 0;
  uint64_t writes_started = 0;
  uint64_t writes_finished = 0;
  std::optional<Times> times;  // As last reported while no write was under way.
  std::array<Lock, 4> locks;   // One for each range.
  std::vector<SharedValue> blocks;
};

void check_inode(const File& file, uint64_t inode);

class Session : public Client {
 public:
  Session(Cell& cell, size_t index, const DialectMaker& make_dialect)
      : Client(cell, index), folder_(cell.plan().name), dialect_(make_dialect(*this)) {}

 protected:
  Dialect& dialect() { return *dialect_; }
  Fid new_fid() { return dialect_->new_fid(); }

  // Enters the cell's folder, which the first client makes.
  Task attach() { return dialect_->attach(folder_, index() == 0); }
  Task create(Fid fid, File& file);
  Task open_file(Fid fid, const File& file);
  Task write(Fid fid, File& file, uint64_t offset, Content content);
  Task read(Fid fid, const File& file, uint64_t offset, Content expected);
  // By its name, if there is no `fid`.
  Task check_attributes(std::optional<Fid> fid, File& file);
  Task look_up(File& file) { return check_attributes({}, file); }
  // It must be granted if the range is free, and only then.
  Task lock(Fid fid, File& file, size_t range = 0);
  Task unlock(Fid fid, File& file, size_t range);
  Task close(Fid fid) { return dialect_->close(fid); }
  Task remove(Fid fid, const File& file) { return dialect_->remove(fid, file.path); }

 private:
  Frame find_frame(ByteView input) final { return dialect_->find_frame(input); }
  void keep_alive(Instant now) final { dialect_->keep_alive(now); }

  const std::string& folder_;
  std::unique_ptr<Dialect> dialect_;
};

}  // namespace understudy::load
