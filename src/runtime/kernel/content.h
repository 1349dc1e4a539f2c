// A regular file's bytes, for loading programs and for mmap. Holding one keeps the file alive.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/carrier/address_set.h"
#include "runtime/kernel/object.h"

namespace understudy::runtime {

class PagedContent;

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

  // Whether no replica has some part of it. Reading that throws.
  virtual bool has_loss() const { return false; }

  // A host descriptor to map, valid while this object lives. The number is local: ask again after a
  // restore. Checkpoints need save only the pages that the server wrote in a private mapping of it.
  virtual int descriptor() = 0;
  // Null if the descriptor has the file's size and all of its bytes.
  virtual PagedContent* paged() { return nullptr; }
  // Only if it may be mapped shared and writable.
  virtual void punch_hole(uint64_t offset, uint64_t length) = 0;
  // Whether a checkpoint still needs some of it unchanged. See store_barrier.h.
  virtual bool is_frozen() const { return false; }
  // Lets those offsets change, and returns the widest range around them that may.
  virtual AddressRange thaw(AddressRange) { return {0, UINT64_MAX}; }
  // True for host files, until the server changes them.
  virtual bool is_immutable() const = 0;

  virtual std::string path() const = 0;
  virtual uint64_t inode_number() const = 0;
  virtual uint8_t minor_device() const { return 0; }

  // As code/finder.h found them when it last became a process's own code. This alone is saved.
  std::vector<uint64_t> calls_after_moves;
  bool has_been_run = false;        // Otherwise it is no process's program.
  bool was_shared_as_code = false;  // On this host.
  std::optional<bool> has_text;     // Once that is known, of an immutable one.
  AddressSet running;  // The offsets that a process may be running here: see live_code.h.

 private:
  static inline uint64_t count_ = 0;
};

}  // namespace understudy::runtime
