// A file whose pages are brought into memory when they are touched, and leave it again.
//
// All such files share one cache of a bounded size. What is in it differs between replicas, and so
// does the moment at which a store is noticed or written back. None of that may show. So stores are
// reported as a sum, over pages, of the hash after less the hash before: whatever lay between
// cancels out.
//
// A thread that touches a cold page may park, so that touch must fault on every replica. All agree
// on which chunks are "admitted", and none has any other in memory.
//
// A crowd of processes would take faults without end, since each meets each page seldom. So pages
// that a crowd stores to become *common*: every process may store there unseen, and they are hashed
// when the file is settled.
#pragma once

#include <array>
#include <bitset>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <map>

#include "base/fd.h"
#include "runtime/carrier/layout.h"
#include "runtime/kernel/call.h"
#include "runtime/kernel/content.h"

namespace understudy::runtime {

// Offsets are the file's. Only watch() and note() may be given the server's memory.
class PagedContent : public Content {
 public:
  // What is loaded and dropped together.
  static constexpr uint64_t kChunkSize = 64 * kKiB;

  // Of processes, and of their regions over one file.
  static constexpr size_t kLeastCrowd = 64;

  using Pages = std::bitset<kChunkSize / kPageSize>;

  ~PagedContent() override;

  int descriptor() override;

  // Brings in the chunk around `offset`, and returns as much of it as the file has. If a part of
  // the chunk is lost, that is only the page.
  AddressRange bring_in(uint64_t offset);

  // Its runs of pages that are in memory, with and without those that are common.
  AddressSet loaded_pages(bool common_too) const;

  // A page that cannot be brought in is zeros while `work` makes a private copy of it.
  void with_blank_page(uint64_t offset, const std::function<void()>& work);

  // Zero if the thread may touch the range. Otherwise it must block.
  Result await_pages(Thread& thread, AddressRange range);
  bool is_admitted(uint64_t offset) const;
  // For a file whose pages the runtime itself touches, at moments that differ between replicas.
  void admit_all();
  // As an entry ends, takes back the oldest admissions if there are too many.
  static void limit_admissions();

  // A loaded page must be watched before it can be stored to. That ends if it leaves memory.
  void watch(uint64_t offset, ByteView page);
  // Looks for stores in a page, if it is still watched, and says whether there were any. Given no
  // view, it reads the page.
  bool note(uint64_t offset, ByteView page = {});

  // For the chunk around `offset`, which must be in memory. Holes never become common.
  void make_common_if_crowded(uint64_t offset);
  Pages common_pages(uint64_t offset) const;

  virtual bool is_crowded() const = 0;
  // Whether no replica has some of it. Such a page must not be brought in.
  virtual bool is_lost(AddressRange range) const = 0;
  // Once all stores have been written back.
  static void drop_lost_pages();

  // A block that is shared, with a snapshot or another file, counts as one.
  virtual bool is_hole(uint64_t offset) const = 0;
  virtual bool can_fill_holes(AddressRange range) const = 0;
  // Whether or not there is room.
  virtual void fill_hole(uint64_t offset) = 0;

  // Both write back the stores that have been noted: all, or enough to keep a cut short.
  static void write_back_all();
  static void write_back_excess();

  bool was_mapped_privately = false;  // In this run of the runtime. It only saves a search.

 protected:
  static Fd make_memory();
  // Empties a whole copy that is mapped already, and pages the file there.
  void adopt(Fd memory);

  void fields(auto& archive) { archive(admits_all_, admitted_); }
  void save_admissions(Writer& writer) const { writer(admits_all_, admitted_); }
  void restored() override;

  virtual Result await_stored(Thread& thread, AddressRange range) = 0;
  // Whole pages, as they were last written back.
  virtual void read_stored(uint64_t offset, MutableBytes pages) const = 0;
  virtual void write_stored(uint64_t offset, ByteView pages) = 0;
  virtual void count_stores(uint64_t difference) = 0;

  static void for_each_with_common_pages(const std::function<void(const PagedContent&)>& visit);
  void note_common_pages();
  void end_common_pages();
  // Between entries. Does that for every file, or for those whose crowd has left, and ends the
  // common pages that no longer pay.
  static void review_common_pages(bool crowded_too);

  // Corrects bytes that were read from the stored file.
  void add_stores(uint64_t offset, MutableBytes bytes) const;
  // These follow a change to the stored file. Pages that are cleared whole leave memory.
  void follow_bytes(uint64_t offset, ByteView bytes);
  void follow_zeros(AddressRange range);
  // Notes and writes back all stores. The derived class must, before it ends.
  void write_back();

 private:
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct Chunk {
    PagedContent* file = nullptr;
    uint64_t start = 0;
    // Each is a subset of the one before.
    Pages loaded, watched, dirty;
    std::array<uint64_t, Pages().size()> hashes{};  // Of the watched pages, when last looked at.
    Pages common;             // Of the watched ones. That ends only if they leave memory.
    uint32_t idle_looks = 0;  // Since a common page last changed.
    Hook use_hook, dirty_hook, common_hook;

    Pages overlapping(AddressRange range) const;
  };
  template <class Item, Hook Item::*kHook>
  using List = boost::intrusive::list<Item, boost::intrusive::constant_time_size<false>,
                                      boost::intrusive::member_hook<Item, Hook, kHook>>;
  struct Cache;

  static Cache& cache();
  static void make_room();
  static uint64_t rehash(Chunk& chunk, uint64_t offset, ByteView page);
  static void mark_clean(Chunk& chunk, Pages pages);
  uint64_t rehash(Chunk& chunk, Pages pages);
  void write_back(Chunk& chunk, Pages pages);
  void drop(Chunk& chunk, Pages pages);
  void evict(Chunk& chunk);

  Fd memory_;
  std::map<uint64_t, Chunk> chunks_;  // By their starts.
  bool admits_all_ = false;
  std::map<uint64_t, uint64_t> admitted_;  // Chunks' starts, and in which entry.
  List<Chunk, &Chunk::common_hook> common_;
  Hook common_hook_;
};

}  // namespace understudy::runtime
