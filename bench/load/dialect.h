// A file protocol's way to say each operation. It throws if the server reports a failure, and
// leaves it to the Session to judge what comes back.
#pragma once

#include <functional>
#include <memory>

#include "load/client.h"

namespace understudy::load {

// Names an open file within one session.
using Fid = uint32_t;

struct Path {
  std::string folder;  // Within the cell's own. Empty for that one itself.
  std::string name;
};

inline constexpr uint32_t kFileMode = 0600;

struct Facts {
  uint64_t inode = 0;
  uint64_t size = 0;
  uint64_t links = 0;
  uint64_t modified = 0;
  uint64_t changed = 0;
  uint32_t mode = kFileMode;
};

// Names, with their inodes.
using Listing = std::multimap<std::string, uint64_t>;

class Dialect {
 public:
  explicit Dialect(Client& client) : client_(client) {}
  Dialect(const Dialect&) = delete;
  Dialect& operator=(const Dialect&) = delete;
  virtual ~Dialect() = default;

  Fid new_fid() { return next_fid_++; }

  virtual Client::Frame find_frame(ByteView input) = 0;
  // Called several times a second, until the traffic ends.
  virtual void keep_alive(Instant /*now*/) {}

  // Enters the cell's folder.
  virtual Task attach(const std::string& folder, bool make_it) = 0;
  virtual Task make_folder(const std::string& name) = 0;
  virtual Task list(const std::string& folder, Listing& listing) = 0;
  virtual Task look_up(const Path& path, Facts& facts) = 0;
  virtual Task create(Fid fid, const Path& path, uint64_t& inode) = 0;
  virtual Task open(Fid fid, const Path& path, uint64_t& inode) = 0;
  virtual Task write(Fid fid, uint64_t offset, Content content, size_t& written) = 0;
  // `data` is valid until the caller next waits.
  virtual Task read(Fid fid, uint64_t offset, uint32_t size, ByteView& data) = 0;
  virtual Task describe(Fid fid, Facts& facts) = 0;
  // Each range is one byte, far beyond the file's end. diod locks the whole file instead.
  virtual Task lock(Fid fid, size_t range, bool& granted) = 0;
  virtual Task unlock(Fid fid, size_t range) = 0;
  // Within its folder, and over any file of that name.
  virtual Task rename(Fid fid, const Path& path, const std::string& new_name) = 0;
  virtual Task close(Fid fid) = 0;
  // Closes it too.
  virtual Task remove(Fid fid, const Path& path) = 0;

 protected:
  static uint64_t offset_of_range(size_t range) { return 0x7fff'ff00 + range; }

  Client& client_;

 private:
  Fid next_fid_ = 0;
};

using DialectMaker = std::function<std::unique_ptr<Dialect>(Client&)>;

// Each cell has its own maker.
DialectMaker ninep_dialect();
DialectMaker smb_dialect();
DialectMaker nfs_dialect();

}  // namespace understudy::load
