package client

import (
	"testing"

	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestOnlyEndedProcessOfOwnHostIsAbandoned(t *testing.T) {
	type listed = epochvolv1.Attachment
	for name, test := range map[string]struct {
		edit               func(*listed)
		isLocked, expected bool
	}{
		"ended process":   {func(*listed) {}, false, true},
		"running process": {func(*listed) {}, true, false},
		"earlier boot":    {func(a *listed) { a.BootId, a.NamespaceId = 1, 1 }, false, true},
		"other namespace": {func(a *listed) { a.NamespaceId++ }, false, false},
		"other host name": {func(a *listed) { a.Host, a.BootId = "other", 1 }, false, false},
		"other machine":   {func(a *listed) { a.MachineId, a.BootId = 1, 1 }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			own, err := createAttachment(AttachOptions{Host: "own"})
			if err != nil {
				t.Fatal(err)
			}
			other := proto.CloneOf(own)
			test.edit(other)
			if test.isLocked {
				lock, err := lockAttachment(other.Id)
				if err != nil {
					t.Fatal(err)
				}
				defer lock.Close()
			}
			if actual, err := isAbandoned(other, own); err != nil || actual != test.expected {
				t.Errorf("isAbandoned returned %t and %v, expected %t", actual, err, test.expected)
			}
		})
	}
}
