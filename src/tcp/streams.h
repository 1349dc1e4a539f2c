// The server's end of a group's TCP: accept queues and byte streams, as a function of the log.
//
// It holds all of TCP's replicated state (reassembly, unread input, unacknowledged output, and
// half-open, orphaned and TIME-WAIT connections), so a checkpoint needs nothing from the Stack.
// Nothing here blocks or reads a clock: timeouts arrive as events.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/ip_address.h"
#include "base/time.h"
#include "tcp/batches.h"
#include "tcp/port.h"
#include "tcp/round.h"

namespace understudy::tcp {

// Never zero and never reused. The server may use one from accept() until close() or abort().
using StreamId = uint64_t;

struct Stream;

// Names a stream. With its address, it also saves looking the stream up.
struct StreamHandle {
  StreamHandle(StreamId name = 0, Stream* place = nullptr) : id(name), address(place) {}

  StreamId id;
  Stream* address;

  // For prefetching.
  ByteView memory() const;
};

// When to give up on a silent client: SO_KEEPALIVE with its options, and TCP_USER_TIMEOUT.
struct Patience {
  bool keepalive = false;
  uint32_t idle_seconds = 7200;
  uint32_t interval_seconds = 75;
  uint32_t probes = 9;
  uint32_t user_timeout_ms = 0;  // Zero for the default.
};

// The two ends of what the server itself begins: a connection, or an exchange of datagrams.
struct Flow {
  IpEndpoint local;
  IpEndpoint peer;

  auto operator<=>(const Flow&) const = default;  // NOLINT(modernize-use-nullptr)
};

class Streams {
 public:
  // What one apply() changed, each named once, in the order of the events.
  struct Changes {
    struct Stream {
      StreamId id = 0;
      void* owner = nullptr;
      bool input = false;   // Bytes, the end of input or an error arrived.
      bool output = false;  // A full buffer became writable, our FIN was acknowledged, or an error.
      bool marked = false;  // The client announced a new urgent byte.
      bool input_ended = false;  // As in Status.
    };
    // How a dial() has ended: with a stream, which counts as accepted, or with an errno.
    struct Dial {
      Flow flow;
      StreamId id = 0;
      int error = 0;
    };
    // With an error, one that the server sent has come back.
    struct Datagram {
      Flow flow;
      ByteView bytes;  // Within the events.
      int error = 0;
    };
    std::vector<Stream> streams;  // Accepted and not yet closed.
    std::vector<Port> ports;      // Those with something new to accept.
    std::vector<Dial> dials;
    std::vector<Datagram> datagrams;
    std::optional<size_t> crowded_at;  // Clients were kept out, beside so many connections.
  };

  struct Status {
    size_t unread = 0;  // Without an urgent byte that the next read would skip.
    size_t unacknowledged = 0;
    size_t room = 0;              // What write() would take now.
    bool writable = false;        // There is enough room to be worth waking a writer.
    bool input_ended = false;     // Nothing follows `unread`: a FIN, an error or shutdown_input().
    bool peer_finished = false;   // The same, but for shutdown_input().
    bool input_is_whole = false;  // The FIN came, whatever followed it.
    bool output_ended = false;    // shutdown_output() or an error. A write should fail with EPIPE.
    bool delivered = false;  // Our FIN is acknowledged, or never will be. SO_LINGER waits here.
    bool urgent = false;     // An urgent byte has arrived, and was neither taken nor passed.
    int error = 0;           // ECONNRESET, EPIPE or ETIMEDOUT, until take_error().
  };

  // The place of the latest urgent byte, until reading has passed it. Earlier ones are plain data.
  struct Mark {
    size_t distance = 0;          // From the next byte to read.
    std::optional<uint8_t> byte;  // Once it has arrived.
    bool taken = false;
  };

  Streams();
  Streams(Streams&&) noexcept;
  Streams& operator=(Streams&&) noexcept;
  ~Streams();

  // One entry's events. The result is valid until the next call.
  const Changes& apply(const SharedBytes& events);
  // From the first round on, input and its end stay hidden until their turn: see turns.h.
  void begin_round(const Round& round);
  // Null if the round has no more to give. Otherwise as apply().
  const Changes* begin_turn(uint64_t number);
  void end_round();
  void favour_next_line();
  void note_busy_reader(StreamId id);
  void note_unread_input();
  // As apply(), but those named are not to be woken.
  const Changes& show_overdue(Duration now);
  void charge(StreamId id, Duration took, bool goes_on);
  bool awaits_round() const;
  bool hides_input(StreamHandle id) const;
  Duration sample_wait(Duration now);
  size_t in_line() const;  // Connections whose input waits for a turn.
  // Fills in a guess at whose turns come next, and returns that part.
  std::span<StreamId> guess_next(std::span<StreamId> room) const;
  // What the Stack must learn of everything since the last call.
  Actions take_actions();

  // The server's, of which the buffers may take the parts in budget.h. It is not saved.
  void set_memory_limit(size_t bytes);

  // Publishes a port. Both calls may be repeated; unlisten() resets whatever was not accepted.
  void listen(Port port);
  void unlisten(Port port);
  size_t acceptable(Port port) const;
  std::optional<StreamId> accept(Port port, bool urgent_inline = false);
  // Changes carry the owner, which saves looking it up. Neither it nor the result is saved.
  StreamHandle set_owner(StreamId id, void* owner);

  // Begins an outbound connection, on a flow that may be dialled.
  void dial(const Flow& flow, uint32_t isn, uint32_t user_timeout_ms = 0);
  bool is_free(const Flow& flow) const;
  // One that the server has closed is not free, but may be dialled if it had timestamps.
  bool may_dial(const Flow& flow) const;
  // The same, but only if the peer has closed too, so that the dial can take nothing from it.
  bool may_draw(const Flow& flow) const;
  bool has_outbound_from(const IpEndpoint& local) const;
  // For a dial that Changes has not yet named.
  void hang_up(const Flow& flow);

  struct Sent {
    bool is_taken = false;          // Otherwise too many bytes are unsent.
    std::optional<Flow> forgotten;  // The one that was idle longest, if there were too many.
  };
  // The peer may answer until it is forgotten.
  Sent send_datagram(const Flow& flow, Bytes bytes);
  void forget_peers(const IpEndpoint& local);

  IpEndpoint local(StreamHandle id) const;
  IpEndpoint peer(StreamHandle id) const;
  uint16_t segment_size(StreamHandle id) const;
  Status status(StreamHandle id) const;
  int take_error(StreamHandle id);

  // These return how many bytes they handled, which may be none: status() says why. As on Linux,
  // input that arrived before a reset can still be read. They stop short of a mark. At one, they
  // skip the urgent byte unless it is kept in line, and discard() does so even for a count of zero.
  size_t read(StreamHandle id, MutableBytes into);
  size_t peek(StreamHandle id, MutableBytes into, size_t skip = 0) const;
  size_t discard(StreamHandle id, size_t count);
  size_t write(StreamHandle id, ByteView bytes);
  // The server has peeked at the input or asked for its size, and may wait for more before it
  // reads.
  void watch(StreamHandle id);

  std::optional<Mark> mark(StreamHandle id) const;
  void take_urgent(StreamHandle id);
  // As SO_OOBINLINE.
  void keep_urgent_inline(StreamHandle id, bool keep);

  void set_patience(StreamHandle id, const Patience& patience);
  // As on Linux, input that arrives after both of these resets the connection.
  void shutdown_input(StreamHandle id);
  void shutdown_output(StreamHandle id);
  // Output is still delivered. As on Linux, unread or later input resets the connection instead.
  void close(StreamHandle id);
  // Closes with a reset, as SO_LINGER with no time does.
  void abort(StreamHandle id);

  // What starts a Stack. The actions must have been taken.
  Bytes describe() const;
  // From that description, once the server has gone. Whatever it had not closed is reset.
  static Streams without_server(Reader description);
  // The whole state, for a checkpoint.
  void fields(Writer& archive) const;
  void fields(Reader& archive);
  // The same piecemeal: each stream, in no set order, and as number zero all the rest.
  std::vector<StreamId> pieces() const;
  void save_piece(StreamId id, Writer& archive) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace understudy::tcp
