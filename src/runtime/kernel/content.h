// A regular file's bytes, for loading programs and for mmap. Holding one keeps the file alive.
#pragma once

#include <string>

#include "runtime/kernel/object.h"

namespace understudy::runtime {

// None of this ever waits for the host: a host file is fetched whole before it is opened.
class Content : public Object {
 public:
  Content() { ++count_; }
  ~Content() override { --count_; }
  // Each may take one of the host's descriptors.
  static uint64_t count() { return count_; }

  virtual uint64_t size() const = 0;
  // Short only at the end of the file.
  virtual size_t read(uint64_t offset, MutableBytes into) const = 0;

  // A host descriptor with the file's bytes and size, valid while this object lives. A MAP_SHARED
  // mapping of it is coherent with the server's reads, writes and truncations, and the file system
  // checkpoints its pages. The number is local: ask again after a restore.
  virtual int descriptor() = 0;
  // Must precede any shared mapping that has PROT_WRITE. False if there is not the room.
  virtual bool allow_stores() { return true; }
  // As msync.
  virtual void sync(uint64_t /*offset*/, uint64_t /*length*/) {}
  // True for host files. Then a MAP_PRIVATE mapping of descriptor() need save only the pages that
  // the server wrote. Private mappings of other files must be copies, made with read().
  virtual bool is_immutable() const = 0;

  virtual std::string path() const = 0;
  virtual uint64_t inode_number() const = 0;

 private:
  static inline uint64_t count_ = 0;
};

}  // namespace understudy::runtime
