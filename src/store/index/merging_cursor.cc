#include "store/index/merging_cursor.h"

namespace reckon {

void MergingCursor::seek_key(std::string_view key) {
  if (has_row() && get_key() < key) {
    // A forward seek moves only the sources that are before `key`.
    while (has_row() && get_key() < key) {
      const size_t index = pop_source();
      sources_[index]->seek_key(key);
      push_source(index);
    }
    return;
  }
  heap_ = {};
  needs_prefetch_ = false;
  for (size_t index = 0; index < sources_.size(); ++index) {
    sources_[index]->seek_key(key);
    push_source(index);
  }
}

void MergingCursor::advance_key() {
  skipped_key_ = get_key();
  while (has_row() && get_key() == skipped_key_) {
    const size_t index = pop_source();
    sources_[index]->advance_key();
    push_source(index);
  }
}

void MergingCursor::push_source(size_t index) {
  const IndexCursor& source = *sources_[index];
  if (source.has_row()) {
    heap_.emplace(source.get_key(), index);
  } else if (source.needs_prefetch()) {
    needs_prefetch_ = true;
  }
}

size_t MergingCursor::pop_source() {
  const size_t index = heap_.top().second;
  heap_.pop();
  return index;
}

}  // namespace reckon
