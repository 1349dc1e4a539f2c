#include "runtime/kernel/epoll.h"

#include <algorithm>

#include "runtime/host/aside.h"
#include "runtime/kernel/address_space.h"
#include "runtime/kernel/nesting.h"
#include "runtime/kernel/process.h"
#include "tcp/stages.h"

namespace understudy::runtime {
namespace {

constexpr uint32_t kModes = EPOLLET | EPOLLONESHOT | EPOLLEXCLUSIVE | EPOLLWAKEUP;

// An event loop visits each connection of a batch several times. In a small batch only the first
// visit misses the cache.
constexpr size_t kMostEventsAtOnce = 32;
constexpr size_t kTooManyForCache = 64;

uint32_t events_of(const Thread& thread, const Interest& interest) {
  return interest.file->ready(thread) & interest.events & ~kModes;
}

// Touching a mapped file would admit a chunk of it.
bool peek(Address address, std::span<uint64_t> into) {
  AddressSpace& space = current_space();
  const size_t size = into.size_bytes();
  if (!is_guest_range(address, size) || space.may_be_paged(address, size) ||
      !space.allows(address, size, PROT_READ)) {
    return false;
  }
  std::memcpy(into.data(), pointer_to(address), size);
  return true;
}

}  // namespace

Interest* Epoll::find(const File& file, int descriptor) const {
  const auto found = watched_.find({file.id(), descriptor});
  return found == watched_.end() ? nullptr : found->second.get();
}

Result Epoll::add(const Thread& thread, File& file, int descriptor, epoll_event event) {
  if (typeid(file) == typeid(Epoll)) {
    if ((event.events & EPOLLEXCLUSIVE) != 0) return -EINVAL;
    if (!Nesting().may_watch(*this, static_cast<Epoll&>(file))) return -ELOOP;
  }
  Interest settings;
  settings.descriptor = descriptor;
  settings.age = file.interests_.empty() ? 0 : file.interests_.back().age + 1;
  Interest& interest = attach(file, settings);
  const bool is_nested = typeid(file) == typeid(Epoll) || !interests_.empty();
  if (is_nested && Nesting().has_too_many_paths(file)) {
    remove(interest);
    return -EINVAL;
  }
  modify(thread, interest, event);
  return 0;
}

Interest& Epoll::attach(File& file, const Interest& settings) {
  auto& interest = watched_[{file.id(), settings.descriptor}];
  interest = std::make_unique<Interest>(settings);
  interest->epoll = this;
  interest->file = &file;
  file.interests_.push_back(*interest);
  return *interest;
}

void Epoll::modify(const Thread& thread, Interest& interest, epoll_event event) {
  interest.events = event.events | EPOLLERR | EPOLLHUP;
  interest.data = event.data.u64;
  if (events_of(thread, interest) != 0) mark_ready(interest);
}

void Epoll::remove(Interest& interest) {
  watched_.erase(Key{interest.file->id(), interest.descriptor});
}

void Epoll::enqueue(Interest& interest) {
  if (!interest.is_queued()) queued_.push_back(interest);
}

bool Epoll::mark_ready(Interest& interest) {
  enqueue(interest);
  const bool woke = readers().wake_one();
  notify(kReadable);
  return woke;
}

// A level-triggered interest that is still ready goes to the back, so that all get their turn.
int Epoll::collect(const Thread& thread, MutableBytes events) {
  reported_.remove_if([&](const Interest& interest) { return events_of(thread, interest) == 0; });
  queued_.splice(queued_.end(), reported_);

  const size_t most = std::min(events.size() / sizeof(epoll_event), kMostEventsAtOnce);
  prefetch_for_batch(thread, most);

  size_t count = 0;
  while (count < most && !queued_.empty()) {
    Interest& interest = queued_.front();
    queued_.pop_front();
    interest.is_planned = false;
    const epoll_event event{events_of(thread, interest), {.u64 = interest.data}};
    if (event.events == 0) continue;
    std::memcpy(&events[count++ * sizeof event], &event, sizeof event);
    if ((interest.events & EPOLLONESHOT) != 0) {
      interest.events &= kModes;
    } else if ((interest.events & EPOLLET) == 0) {
      reported_.push_back(interest);
    }
  }
  return static_cast<int>(count);
}

void Epoll::note_reader(const Thread& reader, Interest& interest) {
  if (!interest.footprint.is_due()) return;
  const Aside aside;
  const GeneralRegisters& held = reader.registers.general;
  scout_.look({held.rbx, held.rbp, held.r12, held.r13, held.r14, held.r15}, held.rsp, peek,
              interest.footprint);
}

// The next batch is loaded while the server works on this one. So is this one, if it was not then.
void Epoll::prefetch_for_batch(const Thread& thread, size_t batch) {
  if (watched_.size() < kTooManyForCache) return;
  const Aside aside;
  // Each link of the queue is a wait. The files are loaded meanwhile, rather than in turn.
  boost::container::static_vector<const Interest*, 2 * kMostEventsAtOnce> unplanned;
  auto next = queued_.begin();
  for (size_t i = 0; i < 2 * batch && next != queued_.end(); ++i, ++next) {
    tcp::prefetch(&*next);
    if (std::exchange(next->is_planned, true)) continue;
    tcp::prefetch_bytes(next->file, sizeof(File) + tcp::kCacheLine);
    unplanned.push_back(&*next);
  }
  prefetcher.begin_plan();
  for (const Interest* interest : unplanned) {
    for (const Stretch stretch : interest->footprint.stretches) prefetcher.add(stretch);
    thread.process->descriptors.plan_prefetching(interest->descriptor);
    interest->file->plan_prefetching();
  }
  prefetcher.end_plan();
}

// What is no longer ready leaves the queue, or each path through nested sets would look at it
// again.
uint32_t Epoll::ready(const Thread& thread) const {
  const auto has_ready = [&](Queue& queue) {
    for (; !queue.empty() && events_of(thread, queue.front()) == 0; queue.pop_front()) {
      queue.front().is_planned = false;
    }
    return !queue.empty();
  };
  return has_ready(queued_) || has_ready(reported_) ? kReadable : 0;
}

void Epoll::fields(Writer& writer) const {
  std::vector<std::pair<Key, const Interest*>> idle;
  for (const auto& [key, interest] : watched_) {
    if (!interest->is_queued()) idle.emplace_back(key, interest.get());
  }
  std::sort(idle.begin(), idle.end());
  for (const Queue* queue : {&queued_, &reported_}) {
    writer(queue->size());
    for (const Interest& interest : *queue) writer(interest.file->id(), interest);
  }
  writer(idle.size());
  for (const auto& [key, interest] : idle) writer(key.first, *interest);
}

void Epoll::fields(Reader& reader) {
  Queue idle;
  for (Queue* queue : {&queued_, &reported_, &idle}) {
    for (auto left = reader.read<size_t>(); left > 0; --left) {
      const auto file = reader.read<Ref<File>>();
      if (!file) throw DecodeError("an epoll set watches no file");
      queue->push_back(attach(*file, reader.read<Interest>()));
    }
  }
}

void Epoll::restored() {
  for (const auto& [key, interest] : watched_) {
    Interests& all = interest->file->interests_;
    if (&all.front() != interest.get()) continue;
    all.sort([](const Interest& one, const Interest& other) { return one.age < other.age; });
  }
}

}  // namespace understudy::runtime
