package wire

import "strings"

// DescribeError returns the text of err for a message, which must be UTF-8 although a path need not be.
func DescribeError(err error) string { return strings.ToValidUTF8(err.Error(), "?") }
