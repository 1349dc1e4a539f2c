// A deterministic server on tcp::Streams, in the runtime's place, and the check that a client can
// make of its replies.
//
// It speaks first, and then answers each byte with a triple: the byte, a byte of noise, and a
// running check of the connection's noise so far. The noise depends on everything that the server
// has ever been told. So a client notices a lost or repeated byte, and also a stream that was begun
// by one copy of the server and continued by a copy that had diverged.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "runtime/channel/entry.h"
#include "runtime/channel/protocol.h"
#include "tcp/streams.h"
#include "tests/simulation/poison.h"

namespace understudy::simulation {

inline constexpr Endpoint kServerEndpoint{0xc6120001, 564};
inline constexpr size_t kReplyBytesPerByte = 3;
// The greeting is the reply to this, as if the client had sent it.
inline constexpr uint8_t kGreetingByte = 'H';

inline uint8_t next_check(uint8_t check, uint8_t noise) {
  return check * 5 + noise;
}

// A job answers each message with the index of its entry, in `input_taken`, and a request to the
// host holds that index too. This job instead makes no more calls, until a Kill names it.
inline constexpr runtime::JobId kSpinningJob = 7;
// It reads the memory that may be spoiled, and has a status only if it found wrong bytes.
inline constexpr runtime::JobId kReadingJob = 8;
// Added to a port, it makes the server connect there, once, and serve that peer as a client.
inline constexpr runtime::JobId kDiallingJob = 1 << 16;
inline constexpr Ipv4 kClientAddress = 0x0a000001;

// Such a session now and then parks, until the log says that a read has ended.
inline bool is_cold_session(uint16_t client_port) {
  return client_port % 3 == 0;
}

struct Spinning {
  uint64_t moment = 0;
};

// Each session needs a block of its own for every request.
inline volume::BlockName block_of(uint16_t client_port) {
  return {{client_port}};
}

class ModelServer {
 public:
  // Where in a client's stream one of the last entry's writes, or its FIN, begins.
  struct Write {
    uint16_t client_port = 0;
    uint64_t offset = 0;
  };

  // Each session counts as a process, which has its client's port for a number. Both
  // throw Poisoned, and run() throws Spinning.
  runtime::Ran run(const runtime::Run& run, std::vector<Poison>& poisons);
  void expose(Poison::Strikes when, std::vector<Poison>& poisons) const;
  // What Restored reports.
  runtime::Ran restored() const;
  // All that the next program is handed at a Switch.
  ModelServer carried_over() const;
  // As a stray rdrand would.
  void diverge(uint64_t by) { state_ ^= by | 1; }
  // As memory that went bad on one machine would make it.
  void crash_in_next_entry() { doomed_ = true; }
  // In bytes that only kReadingJob reads. Until then only a sweep can tell.
  void spoil_memory(uint64_t bytes) { spoiled_ |= bytes; }
  // As with a random number that it keeps, and never uses.
  void keep_secret(uint64_t secret) { secret_ = secret; }
  bool is_spoiled() const { return spoiled_ != 0; }
  bool is_doomed() const { return doomed_; }
  bool is_alive() const { return alive_; }
  bool holds_input_back() const { return streams_.awaits_round(); }
  bool has_session(uint16_t client_port) const;
  DigestAt digest() const { return digest_; }
  size_t processes() const { return sessions_.size(); }
  int32_t largest_process() const;
  const std::vector<Write>& writes() const { return writes_; }
  // What it read and wrote in each of the last entry's turns.
  const std::vector<int64_t>& turn_bytes() const { return turn_bytes_; }

  std::vector<volume::BlockName> lost() const { return {lost_.begin(), lost_.end()}; }
  // What a load reads.
  volume::BlockName block_in(const volume::Portion& portion) const {
    const auto found = sessions_.find(portion.object);
    return block_of(found == sessions_.end() ? 0 : found->second.client_port);
  }
  // run() throws the name of such a block if it needs one that the log does not call lost.
  std::set<volume::BlockName> unreadable;

  void fields(auto& archive) {
    archive(streams_, sessions_, requests_, next_request_, state_, digest_, alive_, next_timer_,
            busy_, doomed_, moment_, parked_, lost_, turn_, last_dialled_, spoiled_, secret_);
  }

 private:
  struct Session {
    uint16_t client_port = 0;
    uint64_t consumed = 0;
    uint64_t written = 0;
    uint8_t check = 0;
    bool greeted = false;
    uint64_t loaded_to = 0;  // Some sessions need the disk for the input beyond this.
  };

  uint8_t stir(uint64_t value);
  void apply(const runtime::Control& control, runtime::Ran& ran);
  void run_job(const runtime::ToJob& message, runtime::Ran& ran);
  void end();
  void carry_out_kills(uint64_t moment);
  void accept(tcp::StreamId id, runtime::Ran& ran);
  void serve(tcp::StreamId id);
  bool parks(tcp::StreamId id, const Session& session);
  void take_loaded(const runtime::Loaded& loaded);
  void reply(tcp::StreamId id, Session& session, ByteView request);
  void describe(runtime::Ran& ran) const;

  tcp::Streams streams_;
  std::map<tcp::StreamId, Session> sessions_;
  std::map<uint64_t, tcp::StreamId> requests_;  // Some greetings wait for the host.
  std::map<volume::Portion, tcp::StreamId> parked_;
  std::set<volume::BlockName> lost_;
  uint16_t last_dialled_ = 0;
  uint64_t next_request_ = 1;
  uint64_t state_ = 0;
  DigestAt digest_{1, 0};
  bool alive_ = false;
  bool doomed_ = false;
  uint64_t spoiled_ = 0;
  uint64_t secret_ = 0;
  Duration next_timer_{};
  uint32_t busy_ = 0;  // Entries that it wants for work of its own.
  uint64_t moment_ = 0;
  uint64_t turn_ = 0;

  // During run().
  std::vector<runtime::Kill> kills_;
  std::vector<Poison>* poisons_ = nullptr;
  bool was_killed_ = false;
  std::vector<Write> writes_;
  std::vector<volume::Portion> wanted_;
  std::vector<int64_t> turn_bytes_;
};

}  // namespace understudy::simulation
