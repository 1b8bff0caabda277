#include "store/merging_cursor.h"

namespace reckon {

void MergingCursor::seek_key(std::string_view key) {
  heap_ = {};
  for (size_t index = 0; index < sources_.size(); ++index) {
    sources_[index]->seek_key(key);
    push_source(index);
  }
  skip_erased_keys();
}

void MergingCursor::advance_key() {
  skip_current_key();
  skip_erased_keys();
}

void MergingCursor::push_source(size_t index) {
  if (sources_[index]->has_row()) heap_.emplace(sources_[index]->get_key(), index);
}

void MergingCursor::skip_current_key() {
  skipped_key_ = get_key();
  while (has_row() && get_key() == skipped_key_) {
    const size_t index = heap_.top().second;
    heap_.pop();
    sources_[index]->advance_key();
    push_source(index);
  }
}

void MergingCursor::skip_erased_keys() {
  while (erased_keys_ == ErasedKeys::Skip && has_row() && get_value().empty()) skip_current_key();
}

}  // namespace reckon
