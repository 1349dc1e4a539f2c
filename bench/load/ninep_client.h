// A 9P session, with file operations that check each reply against a model of the file.
#pragma once

#include "load/cell.h"
#include "load/ninep_wire.h"

namespace understudy::load::ninep {

struct File {
  struct Times {
    uint64_t modified = 0;
    uint64_t changed = 0;
    uint64_t after_writes = 0;
  };

  std::string name;
  uint64_t key = 0;  // Of its content.
  uint64_t inode = 0;
  uint64_t size = 0;
  uint64_t writes_started = 0;
  uint64_t writes_finished = 0;
  std::optional<Times> times;  // As last reported while no write was under way.
  Client* lock_holder = nullptr;
  bool lock_in_motion = false;
  std::vector<SharedValue> blocks;
};

class Session : public Client {
 public:
  Session(Cell& cell, size_t index) : Client(cell, index), folder_(cell.plan().name) {}

 protected:
  using Fid = uint32_t;

  Fid new_fid() { return next_fid_++; }

  // Enters the cell's folder, which the first client makes.
  Task attach();
  Task create(Fid fid, File& file);
  Task walk(Fid fid, const File& file);
  Task open_file(Fid fid, const File& file);
  Task write(Fid fid, File& file, uint64_t offset, Content content);
  Task read(Fid fid, const File& file, uint64_t offset, Content expected);
  Task check_attributes(Fid fid, File& file);
  Task lock(Fid fid, const File& file, LockType type, LockStatus expected);
  Task clunk(Fid fid);
  Task remove(Fid fid);

 private:
  struct Call : NextReply {
    Type type;

    Fields await_resume() const { return open_reply(NextReply::await_resume(), type); }
  };

  template <class... Values>
  Call call(Type type, const Values&... values) {
    const uint16_t tag = type == Type::kVersion ? kNoTag : next_tag_++ % kNoTag;
    put_request(output(), type, tag, values...);
    return {next_reply(tag), type};
  }

  Frame find_frame(ByteView input) const override;

  const std::string& folder_;
  uint32_t next_tag_ = 0;
  Fid next_fid_ = 2;
};

}  // namespace understudy::load::ninep
