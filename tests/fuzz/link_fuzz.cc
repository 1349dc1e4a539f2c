// What a caller can send to a node: a handshake without the key, or any frames with it.
#include "link/transport/greeting.h"

namespace understudy::link {
namespace {

const Keys kKeys = {Key{{1}}};

// A true handshake, with the input laid over it.
void tamper(ByteView input) {
  Tls stranger(Tls::Role::kDialer, {Key{{2}}});
  Greeting listener(kKeys);
  Bytes wire = stranger.output();
  wire.resize(std::max(wire.size(), input.size()));
  for (size_t i = 0; i < input.size(); ++i) wire[i] ^= input[i];
  try {
    listener.hear(wire);
  } catch (const TlsError&) {
  }
  INVARIANT(!listener.done());
}

// A caller with the key, which says anything once the first session stands.
void greet(ByteView input) {
  Tls caller(Tls::Role::kDialer, kKeys);
  Greeting listener(kKeys);
  listener.hear(std::exchange(caller.output(), {}));
  ByteView answer = listener.output();
  caller.shake_hands(answer);
  INVARIANT(input.empty() || caller.encrypt(input));
  try {
    listener.hear(caller.output());
  } catch (const Error&) {
  }
  INVARIANT(!listener.done() || listener.sessions().reading == listener.sessions().writing);
}

std::vector<Bytes> cut_into_messages(ByteView input, size_t piece_size) {
  std::vector<Bytes> messages;
  FrameReader frames;
  try {
    while (!input.empty()) {
      const size_t count = std::min(piece_size, input.size());
      input = input.subspan(count - frames.fill_from(input.first(count)).size());
      while (const std::optional<Message> next = frames.next()) {
        for (const SharedBytes& attachment : next->attachments)
          messages.push_back(copy_of(attachment));
        messages.push_back(copy_of(next->bytes));
      }
    }
  } catch (const DecodeError&) {
  }
  return messages;
}

void fuzz(uint8_t choice, ByteView input) {
  if (choice == 0) return tamper(input);
  if (choice == 1) greet(input);
  const std::vector<Bytes> messages = cut_into_messages(input, choice);
  INVARIANT(messages == cut_into_messages(input, input.size()));
  try {
    for (const Bytes& message : messages) decode<Hello>(message);
  } catch (const DecodeError&) {
  }
}

}  // namespace
}  // namespace understudy::link

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 0) understudy::link::fuzz(data[0], {data + 1, size - 1});
  return 0;
}
