// The far end of one TCP connection, over a wire that neither loses nor reorders.
#pragma once

#include <utility>

#include "tcp/packet.h"

namespace understudy::check {

class Caller {
 public:
  // Neither direction buffers more than this.
  static constexpr size_t kBuffer = 256 * kKiB;

  Caller(IpEndpoint local, IpEndpoint server) : local_(local), server_(server) {}
  // Answers the server's SYN.
  explicit Caller(const tcp::Segment& syn);

  void receive(const tcp::Segment& segment);
  // Appends whatever there is to send to a batch of packets.
  void transmit(Bytes& batch);

  bool was_established() const { return established_; }
  bool was_reset() const { return was_reset_; }
  bool input_ended() const { return input_ended_ || was_reset_; }
  bool is_done() const { return was_reset_ || (input_ended_ && sent_fin_ && !owes_ack_); }

  Bytes input;             // From the server. The user takes from it.
  Bytes output;            // For the server. The user appends to it.
  bool closing = false;    // Sends a FIN after `output`.
  bool resetting = false;  // Or a reset.

 private:
  uint16_t window() const;
  void send(Bytes& batch, uint8_t flags, ByteView payload = {});

  IpEndpoint local_;
  IpEndpoint server_;
  uint32_t next_to_send_ = 0;
  uint32_t send_limit_ = 0;
  uint32_t next_expected_ = 0;
  uint16_t advertised_ = 0;
  uint8_t server_scale_ = 0;
  bool answers_ = false;
  bool sent_syn_ = false;
  bool established_ = false;
  bool owes_ack_ = false;
  bool sent_fin_ = false;
  bool input_ended_ = false;
  bool was_reset_ = false;
};

}  // namespace understudy::check
