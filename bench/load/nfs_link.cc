#include "load/nfs_link.h"

namespace understudy::load::nfs {
namespace {

constexpr uint32_t kLastFragment = 0x8000'0000;
constexpr uint32_t kLargestMessage = 128 * kKiB;

}  // namespace

std::string_view Results::text() {
  const uint32_t size = word();
  const ByteView bytes = take_bytes(size);
  take_bytes(-size % 4);
  return text_of(bytes);
}

bool Results::enter(Op op, uint32_t allowed) {
  const auto wanted = static_cast<uint32_t>(op);
  expect(word() == wanted, "a result of the wrong type for NFS operation {}", wanted);
  const uint32_t status = word();
  expect(status == 0 || status == allowed, "NFS operation {} failed with status {}", wanted,
         status);
  return status == 0;
}

Results Link::Call::await_resume() const {
  Results reply(NextReply::await_resume());
  reply.skip_words(3);  // Its length, its tag and its direction.
  expect(reply.word() == 0, "an NFS call was denied");
  reply.skip_words(1);  // The kind of verifier.
  reply.text();
  expect(reply.word() == 0, "an NFS call was not understood");
  const uint32_t status = reply.word();
  reply.text();
  expect(reply.word() != 0, "an NFS call failed with status {}", status);
  if (slot) {
    reply.enter(Op::kSequence);
    expect(reply.take<Fixed<16>>() == link->session_ && reply.word() == link->sequences_[*slot] &&
               reply.word() == *slot,
           "a reply is for another NFS session or slot");
    reply.skip_words(2);  // How many slots it would like.
    constexpr uint32_t kRevokedOrRestarted = 0x178;
    expect((reply.word() & kRevokedOrRestarted) == 0, "the server has lost this client's state");
    link->free_slots_.push_back(*slot);
  }
  return reply;
}

Client::Frame Link::find_frame(ByteView input) {
  if (input.size() < 8) return {};
  Results header(input);
  const uint32_t size = header.word() ^ kLastFragment;
  expect(size <= kLargestMessage, "an NFS reply is in pieces, or claims {} bytes", size);
  return {4 + size <= input.size() ? 4 + size : 0, static_cast<uint16_t>(header.word())};
}

Task Link::set_up() {
  const std::string name = fmt::format("{:x}", client_.identity());
  Compound exchange;
  exchange.add(Op::kExchangeId, client_.identity(), name, 0, 0, 0);
  Results reply = co_await send(exchange);
  reply.enter(Op::kExchangeId);
  const uint64_t id = reply.number();

  // One more for keeping the lease alive.
  const auto slots = static_cast<uint32_t>(client_.plan().depth + 1);
  constexpr int kMostOperations = 16;
  Compound create;
  create.add(Op::kCreateSession, id, reply.word(), 0);
  for (int channel = 0; channel < 2; ++channel) {
    create.add(0, kLargestMessage, kLargestMessage, 4096, kMostOperations, slots, 0);
  }
  create.add(0, 1, 0);  // No callbacks.
  reply = co_await send(create);
  reply.enter(Op::kCreateSession);
  session_ = reply.take<Fixed<16>>();
  reply.skip_words(7);
  expect(reply.word() >= slots, "the server allows fewer than {} requests at a time", slots);
  sequences_.resize(slots);
  for (uint32_t slot = slots; slot-- > 0;) free_slots_.push_back(slot);

  Compound ready;
  reply = co_await call(ready.add(Op::kReclaimComplete, 0));
  reply.enter(Op::kReclaimComplete);
}

Link::Call Link::call(const Compound& compound) {
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  last_call_ = Clock::now();
  const auto highest = static_cast<uint32_t>(sequences_.size() - 1);
  Call call =
      send(Compound().add(Op::kSequence, session_, ++sequences_[slot], slot, highest, 0), compound);
  call.slot = slot;
  return call;
}

Link::Call Link::send(const Compound& first, const Compound& rest) {
  constexpr int kNfs = 100'003;
  const uint16_t tag = next_tag_++;
  Compound head;
  head.add(tag, 0, 2, kNfs, 4, 1);               // A call, by RPC 2, of NFS 4's COMPOUND.
  head.add(1, 20, 0, 0, 0, 0, 0);                // As root, with no other groups.
  head.add(0, 0);                                // No verifier.
  head.add(0, 1, first.count() + rest.count());  // No label, and minor version 1.
  const size_t size = head.bytes().size() + first.bytes().size() + rest.bytes().size();
  Bytes& out = client_.output();
  put(out, htobe32(kLastFragment | size));
  for (const ByteView part : {head.bytes(), first.bytes(), rest.bytes()}) put(out, part);
  return {client_.next_reply(tag), this};
}

}  // namespace understudy::load::nfs
