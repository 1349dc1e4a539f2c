#include "load/smb_link.h"

#include <endian.h>

namespace understudy::load::smb {
namespace {

constexpr size_t kLengthSize = 4;
constexpr size_t kLargestMessage = 128 * kKiB;
constexpr uint32_t kMark = 0x424d'53fe;
constexpr uint16_t kDialect = 0x0302;
constexpr uint32_t kSigned = 8;
constexpr size_t kSignatureOffset = 48;
constexpr size_t kSignatureSize = 16;
constexpr uint64_t kUnasked = ~uint64_t{0};

uint8_t security_mode(const Workload& workload) {
  constexpr uint8_t kMaySign = 1;
  constexpr uint8_t kMustSign = 3;
  return workload.sign ? kMustSign : kMaySign;
}

}  // namespace

Message Link::Call::await_resume() const {
  const Message reply{Fields(NextReply::await_resume()).from(kLengthSize)};
  expect(reply.command() == command, "a reply of the wrong type to SMB command {}",
         static_cast<int>(command));
  expect(reply.status() == Status::kSuccess || reply.status() == allowed,
         "SMB command {} failed with status {:#x}", static_cast<int>(command),
         static_cast<uint32_t>(reply.status()));
  link->check_signature(reply.whole.rest());
  return reply;
}

Client::Frame Link::find_frame(ByteView input) {
  if (input.size() < kLengthSize) return {};
  const size_t size = be32toh(Fields(input).take<uint32_t>());
  expect(size <= kLargestMessage, "an SMB reply claims {} bytes", size);
  if (input.size() < kLengthSize + size) return {};
  const Message message{Fields(input.subspan(kLengthSize, size))};
  expect(message.whole.at<uint32_t>(0) == kMark, "a reply is not SMB");
  if (message.number() == kUnasked) on_break_(message.body());
  // Nobody awaits the reply to giving up a lease, which fails if the file has just been closed.
  return {kLengthSize + size, static_cast<uint16_t>(message.number()),
          message.command() != Command::kBreak && message.status() != Status::kPending};
}

Task Link::log_on() {
  const Workload& workload = client_.workload();
  const uint64_t identity = client_.identity();
  constexpr uint32_t kLeasesAndLargeMessages = 6;
  co_await call(Command::kNegotiate, uint16_t{36}, uint16_t{1}, uint32_t{security_mode(workload)},
                kLeasesAndLargeMessages, identity, identity, uint64_t{0}, kDialect);

  const Bytes hello = greeting();
  const Message challenge = co_await set_up_session(hello).allowing(Status::kGoOn);
  session_ = challenge.whole.at<uint64_t>(40);
  const Proof proof = answer(challenge.whole.from(challenge.body().at<uint16_t>(4)), workload.user,
                             workload.password, identity);
  const Message welcome = co_await set_up_session(proof.message);
  expect(welcome.body().at<uint16_t>(2) == 0, "the server took {} for a guest, or wants encryption",
         workload.user);
  if (workload.sign) signing_key_ = proof.signing_key;

  const Bytes path = widen(R"(\\server\)" + workload.export_path);
  const Message tree = co_await call(Command::kConnectTree, uint32_t{9}, uint16_t{kHeaderSize + 8},
                                     static_cast<uint16_t>(path.size()), path);
  tree_ = tree.whole.at<uint32_t>(36);
}

Link::Call Link::set_up_session(ByteView token) {
  return call(Command::kSetUpSession, uint16_t{25}, uint8_t{0}, security_mode(client_.workload()),
              uint64_t{0}, uint16_t{kHeaderSize + 24}, static_cast<uint16_t>(token.size()),
              uint64_t{0}, token);
}

void Link::put_header(Bytes& out, Command command) const {
  // Each request costs one credit and asks for it back. The tree's asks for all that are needed.
  constexpr uint16_t kCharge = 1;
  const uint16_t credits = command == Command::kConnectTree ? 2 * client_.plan().depth + 16 : 1;
  put(out, joined(uint32_t{0}, kMark, kHeaderSize, kCharge, uint32_t{0}, command, credits,
                  signing_key_.empty() ? 0 : kSigned, uint32_t{0}, next_number_, uint32_t{0}, tree_,
                  session_, Bytes(kSignatureSize)));
}

void Link::seal(MutableBytes frame) const {
  const MutableBytes message = frame.subspan(kLengthSize);
  const uint32_t length = htobe32(message.size());
  std::memcpy(frame.data(), &length, sizeof length);
  if (signing_key_.empty()) return;
  std::ranges::copy(signature_of(message, signing_key_), message.begin() + kSignatureOffset);
}

void Link::check_signature(ByteView message) const {
  if (signing_key_.empty()) return;
  const ByteView given = Fields(message).from(kSignatureOffset).take_bytes(kSignatureSize);
  Bytes blank(message.begin(), message.end());
  std::fill_n(blank.begin() + kSignatureOffset, kSignatureSize, 0);
  expect(std::ranges::equal(given, signature_of(blank, signing_key_)),
         "a reply has a wrong signature");
}

}  // namespace understudy::load::smb
