#include "tests/process/clients.h"

#include "tcp/messages.h"

namespace understudy::runtime {
namespace {

constexpr uint32_t kServerAddress = 0xc6120001;

}  // namespace

Start with_address(Start start) {
  start.server.virtual_address = {kServerAddress};
  return start;
}

Client::Client(Rig& rig, uint16_t number) : rig_(rig), number_(number) {
  const tcp::event::Opened opened{{.local = Endpoint{kServerAddress, 7000},
                                   .peer = Endpoint{kServerAddress + 1, number},
                                   .mss = 1460}};
  Writer{rig.network}(tcp::Event{number, opened},
                      tcp::Event{number, tcp::event::Established{65535}});
  rig.settle();
}

Ran Client::send(std::string_view text) {
  Writer{rig_.network}(tcp::Event{number_, tcp::event::Data{sent_, bytes_of(text)}});
  sent_ += text.size();
  return rig_.settle();
}

}  // namespace understudy::runtime
