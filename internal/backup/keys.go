package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"filippo.io/age"
)

// plainKeyID is the KEY_ID of unencrypted backups.
const plainKeyID = "plain"

// ErrWrongKey means that a backup is encrypted with a key that the caller has not given.
var ErrWrongKey = errors.New("wrong key")

// key encrypts the objects of one chain. A nil *key means no encryption.
type key struct {
	// id is a digest of the public key, which it does not reveal.
	id        string
	identity  age.Identity
	recipient age.Recipient
}

func (k *key) getID() string {
	if k == nil {
		return plainKeyID
	}
	return k.id
}

// CreateKeyFile writes a new age identity to path, which must not exist.
func CreateKeyFile(path string) error {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, identity)
	return errors.Join(err, file.Sync(), file.Close())
}

// loadKeys reads a file of age identities, one on each line.
func loadKeys(path string) ([]*key, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the key file: %w", err)
	}
	var lines []byte
	for line := range bytes.Lines(bytes.TrimPrefix(content, []byte("\ufeff"))) {
		lines = append(append(lines, bytes.TrimSpace(line)...), '\n')
	}
	identities, err := age.ParseIdentities(bytes.NewReader(lines))
	if err != nil {
		// The parser's message may quote a secret.
		return nil, fmt.Errorf(
			"key file %s must have lines AGE-SECRET-KEY-..., as `epochvol backup create-key` writes", path)
	}
	var keys []*key
	for _, identity := range identities {
		loaded := &key{identity: identity}
		switch identity := identity.(type) {
		case *age.X25519Identity:
			loaded.recipient = identity.Recipient()
		case *age.HybridIdentity:
			loaded.recipient = identity.Recipient()
		default:
			return nil, fmt.Errorf("key file %s has a key of the unsupported type %T", path, identity)
		}
		digest := sha256.Sum256(fmt.Append(nil, loaded.recipient))
		loaded.id = fmt.Sprintf("%x", digest[:8])
		keys = append(keys, loaded)
	}
	return keys, nil
}
