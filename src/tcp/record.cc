// What each event and action means for the replicated state.
#include "tcp/record.h"

#include "base/overloaded.h"
#include "tcp/sequence.h"

namespace understudy::tcp {
namespace {

constexpr size_t kDatagramOverhead = 128;

}  // namespace

uint32_t Record::last_number(Ending how) const {
  // Some leader may have sent more than this copy of the server has: it may lag, or have been set
  // back by a forced restart. Only a close that the client agreed with rules that out.
  const bool is_known =
      how == Ending::kClosed && closer != Closer::kNotYet && acknowledged <= output_end();
  const Offset end = is_known ? output_end() : acknowledged + kFarthestAhead;
  return to_wire(handshake.local_isn, end);
}

void Record::apply(const Event& event) {
  std::visit(Overloaded{
                 [&](const event::Opened& opened) {
                   id = event.id;
                   handshake = opened.handshake;
                   edge = handshake.floor();
                   path = {.route = opened.route, .mss = handshake.mss};
                 },
                 [&](const event::Established& completed) {
                   established = true;
                   peer_window = completed.window;
                 },
                 [&](const event::Connected& connected) {
                   id = event.id;
                   handshake = connected.handshake;
                   edge = handshake.floor();
                   path = connected.path;
                   established = outbound = true;
                   peer_window = connected.window;
                 },
                 [&](const event::Data& data) {
                   input.add({data.at, data.at + data.bytes.size()});
                 },
                 [&](const event::Fin& fin) { input.add_fin(fin.at); },
                 [&](const event::Acknowledged& ack) {
                   acknowledged = ack.next;
                   peer_window = ack.window;
                   output.drop_before(acknowledged);
                 },
                 [&](const event::Granted& granted) { edge = granted.edge; },
                 [&](const Path& measured) { path = measured; },
                 [](const auto&) {},
             },
             event.what);
}

void Record::apply(const Action& action) {
  std::visit(Overloaded{
                 [&](const action::Output& more) {
                   output.push(more.bytes);
                   output.drop_before(acknowledged);
                 },
                 [&](const action::LargeOutput& more) {
                   output.refer(more.bytes);
                   output.drop_before(acknowledged);
                 },
                 [&](const action::Consumed& read) {
                   consumed = read.next;
                   awaited_kib = read.awaited_kib;
                 },
                 [&](const action::Shutdown& shutdown) { closer = shutdown.closer; },
                 [&](const action::Released& release) {
                   released = true;
                   aborted |= release.reset;
                 },
                 [&](const action::Refused&) { aborted = true; },
                 [&](const Patience& chosen) { patience = chosen; },
                 [](const auto&) {},
             },
             action.what);
}

// A Stack may learn that one was sent before it learns of the datagram.
void Datagrams::add(const action::Datagram& datagram) {
  flows.insert(datagram.flow);
  if (datagram.serial <= last_sent) return;
  unsent.push_back(datagram);
  unsent_size += kDatagramOverhead + datagram.bytes.size();
}

void Datagrams::note_sent(uint64_t serial) {
  last_sent = serial;
  for (; !unsent.empty() && unsent.front().serial <= serial; unsent.pop_front()) {
    unsent_size -= kDatagramOverhead + unsent.front().bytes.size();
  }
}

void Datagrams::forget_peers(const IpEndpoint& local) {
  auto flow = flows.lower_bound({local, {}});
  while (flow != flows.end() && flow->local == local) flow = flows.erase(flow);
}

PortState Commons::port_state(Port port) const {
  const auto found = ports.find(port);
  return found == ports.end() ? PortState::kClosed : found->second;
}

void Commons::apply(const Event& event) {
  if (event.opens()) last_id = event.id;
  std::visit(Overloaded{
                 [&](const event::DatagramsSent& sent) { datagrams.note_sent(sent.serial); },
                 [&](const event::Ceiling& ceiling) { timestamp_ceiling = ceiling.milliseconds; },
                 [&](const event::Barrier& barrier) { last_barrier = barrier.serial; },
                 [&](const event::Detoured& detoured) {
                   detours.value.erase(event.id);
                   if (detoured.route) detours.value[event.id] = *detoured.route;
                 },
                 [&](const event::Landmark& landmark) { landmarks.value[event.id] = landmark; },
                 [&](const event::Ended&) {
                   detours.value.erase(event.id);
                   landmarks.value.erase(event.id);
                 },
                 [](const auto&) {},
             },
             event.what);
}

void Commons::apply(const Action& action) {
  std::visit(Overloaded{
                 [&](const action::Listening& listening) {
                   ports[listening.port] = listening.state;
                   if (listening.state == PortState::kClosed) ports.erase(listening.port);
                 },
                 [&](const action::InputBudget& news) {
                   input_budget = news.bytes;
                   floors = news.floors;
                 },
                 [&](const action::Dial& dial) { dials[dial.flow] = dial; },
                 [&](const action::DialOver& over) { dials.erase(over.flow); },
                 [&](const action::Datagram& datagram) { datagrams.add(datagram); },
                 [&](const action::ForgetPeers& gone) { datagrams.forget_peers(gone.local); },
                 [&](const action::ForgetPeer& gone) { datagrams.flows.erase(gone.flow); },
                 [](const auto&) {},
             },
             action.what);
}

}  // namespace understudy::tcp
