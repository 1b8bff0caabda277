#pragma once

#include <mutex>

#include "net/frame_stream.h"

namespace reckon::net {

// What a FrameStream shares with the I/O threads.
struct FrameStream::Offload {
  IoThreadPool& threads;
  std::function<void()> on_progress;
  IoThreadPool::SocketId socket_id = 0;

  // The loop sets each of these, and an I/O thread clears it to return that direction. After an
  // error it stays set.
  std::atomic<bool> is_sending = false;
  std::atomic<bool> is_receiving = false;
  // The total of `encoder` and `later_frames`.
  std::atomic<size_t> queued_size = 0;
  // That of the body which is being received.
  std::atomic<size_t> missing_size = 0;

  // Guards the next two fields, and the clearing of `is_sending`.
  std::mutex mutex;
  FrameEncoder later_frames;
  std::optional<Error> error;

  // Belongs to the sending direction.
  FrameEncoder encoder;
  // Belong to the receiving direction.
  const FrameInspector* inspector = nullptr;
};

}  // namespace reckon::net
