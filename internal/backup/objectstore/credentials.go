package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// loadCredentials reads static keys, from the first of: file, AWS_ACCESS_KEY_ID and its companions,
// and the file AWS_SHARED_CREDENTIALS_FILE. The library's providers are not used, since they can run
// programs and contact other servers.
func loadCredentials(file string) (*credentials.Credentials, error) {
	keyID, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if file == "" && keyID != "" && secret != "" {
		return credentials.NewStaticV4(keyID, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
	}
	file = cmp.Or(file, os.Getenv("AWS_SHARED_CREDENTIALS_FILE"))
	if file == "" {
		return nil, errors.New(
			"no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --credentials-file")
	}
	content, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("read the S3 credentials: %w", err)
	}
	parsed, err := ini.LoadSources(ini.LoadOptions{InsensitiveKeys: true, SpaceBeforeInlineComment: true}, content)
	if err != nil {
		// The parser's message quotes a line, which may have the secret.
		return nil, fmt.Errorf("credentials file %s does not have the format of ~/.aws/credentials", file)
	}
	profileName := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	profile := parsed.Section(profileName)
	keyID, secret = profile.Key("aws_access_key_id").Value(), profile.Key("aws_secret_access_key").Value()
	if keyID == "" || secret == "" {
		return nil,
			fmt.Errorf("credentials file %s has no section [%s] with aws_access_key_id and aws_secret_access_key",
				file, profileName)
	}
	return credentials.NewStaticV4(keyID, secret, profile.Key("aws_session_token").Value()), nil
}
