#include "load/session.h"

namespace understudy::load {

void check_inode(const File& file, uint64_t inode) {
  expect(inode == file.inode, "{} had inode {}, and now has {}", file.path.name, file.inode, inode);
}

Task Session::create(Fid fid, File& file) {
  co_await dialect_->create(fid, file.path, file.inode);
  file.size = 0;
  file.times.reset();
}

Task Session::open_file(Fid fid, const File& file) {
  uint64_t inode = 0;
  co_await dialect_->open(fid, file.path, inode);
  check_inode(file, inode);
}

Task Session::write(Fid fid, File& file, uint64_t offset, Content content) {
  ++file.writes_started;
  size_t written = 0;
  co_await dialect_->write(fid, offset, content, written);
  expect(written == content.size, "wrote {} of {} bytes to {}", written, content.size,
         file.path.name);
  ++file.writes_finished;
  file.size = std::max(file.size, offset + written);
}

Task Session::read(Fid fid, const File& file, uint64_t offset, Content expected) {
  ByteView data;
  co_await dialect_->read(fid, offset, expected.size, data);
  expected.check(data, file.path.name);
}

// Callers make sure that no write under way can change the size.
Task Session::check_attributes(std::optional<Fid> fid, File& file) {
  const std::string& name = file.path.name;
  const uint64_t writes_before = file.writes_finished;
  const std::optional<File::Times> earlier = file.times;
  Facts facts;
  const Task asking = fid ? dialect_->describe(*fid, facts) : dialect_->look_up(file.path, facts);
  co_await asking;
  check_inode(file, facts.inode);
  expect(facts.mode == kFileMode && facts.links == 1 && facts.size == file.size,
         "{} should have {} bytes, but has {}, mode {:o} and {} links", name, file.size, facts.size,
         facts.mode, facts.links);
  const File::Times now{facts.modified, facts.changed, writes_before};

  const bool undisturbed = file.writes_started == writes_before;
  if (earlier && undisturbed && earlier->after_writes == writes_before) {
    expect(now.modified == earlier->modified && now.changed == earlier->changed,
           "the times of {} changed, though nobody wrote to it", name);
  } else if (earlier) {
    expect(now.modified >= earlier->modified && now.changed >= earlier->changed,
           "the times of {} went back", name);
  }
  if (undisturbed) file.times = now;
}

Task Session::lock(Fid fid, File& file, size_t range) {
  bool granted = false;
  co_await dialect_->lock(fid, range, granted);
  Client*& holder = file.locks[range].holder;
  if (holder == nullptr) {
    expect(granted, "the lock on {} was refused, though it is free", file.path.name);
    holder = this;
  } else if (granted && !holder->lost()) {
    // A holder that has lost its connection has lost its lock too, and is already reported.
    const std::string complaint = fmt::format("the lock on {} was granted twice", file.path.name);
    expect(holder->dispute(complaint), "{}", complaint);
  }
}

Task Session::unlock(Fid fid, File& file, size_t range) {
  co_await dialect_->unlock(fid, range);
  file.locks[range].holder = nullptr;
}

}  // namespace understudy::load
