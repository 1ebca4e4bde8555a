- name: csi-formats-unknown-data
  rule: The Kubernetes driver formats only a blank device
  package: ./internal/csi
  test: TestOnlyBlankDeviceIsFormatted
  edits:
    - file: internal/blockformat/content.go
      old: "if start >= end {"
      new: "if start >= end || start == 0 {"
- name: format-ignores-allocation
  rule: A device with an allocated block between its ends is not formatted
  package: ./internal/csi
  test: TestOnlyBlankDeviceIsFormatted
  edits:
    - file: internal/blockformat/content.go
      old: "if start > 0 {"
      new: "if start > 0 {\nif d.SizeBytes > 0 {\nreturn nil\n}"
- name: marker-permits-any-format
  rule: A marker permits a second mkfs only if no other sector has data
  package: ./internal/csi
  test: TestFilesystemThatWasUsedWithItsMarkerIsKept
  edits:
    - file: internal/blockformat/formatter.go
      old: "if isZero(expected[index:end]) &&"
      new: "if false && isZero(expected[index:end]) &&"
- name: luks-marker-permits-any-format
  rule: A marker permits a second LUKS header only over the blocks of the first
  package: ./internal/blockformat
  test: TestLUKSHeaderIsReplacedOnlyWhileUnusableAndAlone
  edits:
    - file: internal/blockformat/luks_header.go
      old: "return offset < luksUsedBytes &&"
      new: "return offset >= luksUsedBytes ||"
- name: luks-header-has-fixed-size
  rule: The check for a blank plaintext uses the mapping's own offset
  package: ./test/e2e
  test: TestEncryptedDeviceStoresNoPlaintext
  edits:
    - file: internal/blockformat/luks.go
      old: "f.HasData(dataOffset+offset, length)"
      new: "f.HasData(max(dataOffset, LUKSHeaderBytes)+offset, length)"
