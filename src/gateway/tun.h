// A group's TUN device and routes. With a device each, groups do not share a queue in the kernel.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/fd.h"
#include "base/ip_address.h"

namespace understudy::gateway {

class Tun {
 public:
  // Routes each address into a new device, above routes that drop packets once it is gone.
  // Throws if an address is one of this host's own.
  explicit Tun(const DualAddress& virtual_address);
  // For any descriptor that keeps packets apart.
  explicit Tun(Fd device) : device_(std::move(device)) {}

  int fd() const { return device_.get(); }
  // Empty if nothing waits. Throws if the device is gone.
  ByteView read(MutableBytes buffer) const;
  bool has_unread() const;
  // From any thread. A packet that the kernel rejects is lost, as on any network.
  void write(ByteView packet) const;

  // Brings the device up and adds its routes again. It changes nothing if all is well.
  static void restore_route(const DualAddress& virtual_address, bool dormant = false);
  static std::string device_name(const DualAddress& virtual_address);
  // Whether a gateway makes it. A host's own interface may well be called "us-east".
  static bool is_device_name(const std::string& name);
  // Throws the error that the constructor would, if this process cannot make such devices.
  static void probe();

 private:
  Fd device_;
};

// The device us-gateway, which keepalived tracks. It carries nothing and belongs to no group, so it
// is there for as long as this process is, whichever groups come and go.
class Beacon {
 public:
  // Makes the device if it is missing, and brings it up.
  void show(bool dormant);

 private:
  Fd device_;
};

}  // namespace understudy::gateway
