package csi

import (
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
)

func TestEncryptionRequiresAttributeAndKey(t *testing.T) {
	key := strings.Repeat("k", 32)
	for _, test := range []struct {
		encryption, entryName, value string
		isValid                      bool
	}{
		{"", "", "", true}, {"luks", "key", key, true},
		{"luks", "passphrase", key, false}, {"luks", "key", key[1:], false}, {"", "key", key, false}, {"aes", "", "", false},
	} {
		actual, err := getEncryptionKey(&spec.NodePublishVolumeRequest{
			VolumeContext: map[string]string{encryptionParameter: test.encryption},
			Secrets:       map[string]string{test.entryName: test.value},
		})
		if (err == nil) != test.isValid || test.isValid && string(actual) != test.value {
			t.Errorf("for %+v the result is %q and %v", test, actual, err)
		}
	}
}
