// Owns a file descriptor, and closes it when destroyed.
#pragma once

#include <unistd.h>

#include <utility>

namespace tuvalo::net {

class FileDescriptor {
 public:
  // A negative `value` is no descriptor.
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) close(value_);
  }

  int get() const { return value_; }
  bool is_open() const { return value_ >= 0; }

 private:
  int value_;
};

}  // namespace tuvalo::net
