#pragma once

// The metadata entries that hold the S3 settings of an object.

#include "protocol/object.h"
#include "reckon/types.h"

namespace reckon {

// An object that has this entry, with any value, is private in a public bucket.
inline constexpr const char* kAclName = "x-amz-acl";
inline constexpr const char* kPrivateAcl = "private";
// Only a label: every object is stored alike. Absent for the class STANDARD.
inline constexpr const char* kStorageClassName = "x-amz-storage-class";

// The CLI and the libraries store a name as it was typed, so this ignores letter case and
// surrounding whitespace, as HTTP does.
bool is_setting_name(std::string_view name, std::string_view setting_name);
Metadata::const_iterator find_setting(const Metadata& metadata, std::string_view setting_name);
// Erases every spelling of the name.
void erase_setting(Metadata& metadata, std::string_view setting_name);

bool is_private_object(const Metadata& metadata);
void mark_object_private(Metadata& metadata);

bool is_valid_storage_class(std::string_view name);
// Each returns no text unless the metadata has a valid storage class.
std::string find_storage_class(const Metadata& metadata);
std::string find_storage_class(const Bytes& encoded_metadata);

// Returns whether `next` has the content and the time of `current`, and no metadata entry that
// `current` lacks apart from the one that makes it private.
bool is_access_restriction(const StoredObject& current, const StoredObject& next);

}  // namespace reckon
