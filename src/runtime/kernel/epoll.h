// An epoll set. Files queue their interests as they change, so a wait costs what is ready and not
// what is watched.
#pragma once

#include <sys/epoll.h>

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "runtime/kernel/file.h"
#include "runtime/kernel/footprint.h"

namespace understudy::runtime {

class Epoll;

using LinkInQueue =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

// One descriptor in one set. It ends with the set or with the open file, whichever goes first.
struct Interest : LinkInQueue, LinkInFile {
  bool is_queued() const { return LinkInQueue::is_linked(); }
  bool wants(uint32_t happened) const { return (events & happened) != 0; }
  bool is_exclusive() const { return (events & EPOLLEXCLUSIVE) != 0; }
  void fields(auto& archive) { archive(descriptor, events, data, age); }

  Epoll* epoll = nullptr;
  File* file = nullptr;
  int32_t descriptor = 0;
  uint32_t events = 0;
  uint64_t data = 0;
  bool is_planned = false;  // For prefetching, since it was queued.
  uint64_t age = 0;         // Orders a file's interests.
  Footprint footprint;
};

class Epoll : public Saved<Epoll, File> {
 public:
  static constexpr std::string_view kKind = "eventpoll";

  Interest* find(const File& file, int descriptor) const;
  Result add(const Thread& thread, File& file, int descriptor, epoll_event event);
  void modify(const Thread& thread, Interest& interest, epoll_event event);
  void remove(Interest& interest);

  // Queues it, to be checked by the next wait. Returns whether that woke a thread.
  bool mark_ready(Interest& interest);
  // The same, without waking anyone.
  void enqueue(Interest& interest);
  // Fills `events` with epoll_event structures and returns their number.
  int collect(const Thread& thread, MutableBytes events);
  void note_reader(const Thread& reader, Interest& interest);

  uint32_t ready(const Thread& thread) const override;
  bool is_pollable() const override { return true; }

  void fields(Writer& writer) const;
  void fields(Reader& reader);
  void restored() override;

 private:
  friend class Nesting;

  using Key = std::pair<uint64_t, int32_t>;  // The file's id and the descriptor.
  using Queue = boost::intrusive::list<Interest, boost::intrusive::constant_time_size<false>>;

  Interest& attach(File& file, const Interest& settings);
  void prefetch_for_batch(const Thread& thread, size_t batch);

  boost::unordered_flat_map<Key, std::unique_ptr<Interest>> watched_;
  mutable Queue queued_;
  mutable Queue reported_;  // By the last wait, and level-triggered.
  Scout scout_;
};

}  // namespace understudy::runtime
