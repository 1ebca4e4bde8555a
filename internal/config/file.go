package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"go.yaml.in/yaml/v3"

	"github.com/epochvol/epochvol/internal/atomicfile"
)

const maxFileBytes = 4 * MiB

// LoadFile reads and validates the file at path. It applies the defaults, and resolves
// relative paths against the file's directory.
func LoadFile(path string) (*Cluster, error) {
	cluster, err := readCluster(path)
	if err != nil {
		return nil, fmt.Errorf("load configuration %s: %w", path, err)
	}
	return cluster, nil
}

func readCluster(path string) (*Cluster, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(absolutePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, int64(maxFileBytes)+1))
	if err != nil {
		return nil, err
	}
	if len(content) > int(maxFileBytes) {
		return nil, fmt.Errorf("the file is larger than %s", maxFileBytes)
	}
	cluster, err := decodeCluster(content)
	if err != nil {
		return nil, err
	}
	cluster.completeAddresses()
	cluster.resolvePaths(filepath.Dir(absolutePath))
	if err := cluster.ValidateCluster(); err != nil {
		return nil, err
	}
	return cluster, nil
}

func decodeCluster(content []byte) (*Cluster, error) {
	// The version is checked first, so that the keys of a newer format are not reported as unknown.
	header := struct {
		Version int `yaml:"version"`
	}{Version: CurrentVersion}
	if err := yaml.Unmarshal(content, &header); err != nil {
		return nil, err
	}
	if err := validateVersion(header.Version); err != nil {
		return nil, err
	}

	cluster := NewCluster()
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(cluster); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, describeDecodeError(err)
	}
	for {
		var nextDocument any
		if err := decoder.Decode(&nextDocument); errors.Is(err, io.EOF) {
			return cluster, nil
		} else if err != nil || nextDocument != nil {
			return nil, errors.New("the file has more than one YAML document")
		}
	}
}

var (
	unknownKeyPattern      = regexp.MustCompile(`field (.+) not found in type \S+`)
	invalidDurationPattern = regexp.MustCompile("cannot unmarshal !!\\w+ `(.*)` into time.Duration")
)

// describeDecodeError returns the first of the decoder's errors, without Go's type names for the two common ones.
func describeDecodeError(err error) error {
	typeError, isTypeError := errors.AsType[*yaml.TypeError](err)
	if !isTypeError {
		return err
	}
	message := unknownKeyPattern.ReplaceAllString(typeError.Errors[0], `unknown key "$1": check its spelling and indentation`)
	return errors.New(invalidDurationPattern.ReplaceAllString(message, `invalid duration "$1": expected a number and a unit, such as 10s, 5m or 1h30m`))
}

func (c *Cluster) completeAddresses() {
	for index := range c.Controllers {
		controller := &c.Controllers[index]
		controller.APIAddress = CompleteAddress(controller.APIAddress)
		controller.QuorumAddress = CompleteAddress(controller.QuorumAddress)
	}
	for index := range c.Nodes {
		node := &c.Nodes[index]
		node.NBDAddress = CompleteAddress(node.NBDAddress)
		node.PeerAddress = CompleteAddress(node.PeerAddress)
		node.ControlAddress = CompleteAddress(node.ControlAddress)
	}
	if c.Emulation != nil {
		for region, address := range c.Emulation.WANProxies {
			c.Emulation.WANProxies[region] = CompleteAddress(address)
		}
	}
}

func (c *Cluster) resolvePaths(directory string) {
	paths := []*string{&c.Security.CertificateDirectory}
	for index := range c.Controllers {
		paths = append(paths, &c.Controllers[index].DataDirectory)
	}
	for index := range c.Nodes {
		paths = append(paths, &c.Nodes[index].DataDirectory)
	}
	if c.Emulation != nil {
		paths = append(paths, &c.Emulation.ClockFile)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

// UpdateFile applies change to the file at path. Relative paths stay relative; comments are lost.
func UpdateFile(path string, change func(*Cluster)) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	cluster, err := decodeCluster(content)
	if err != nil {
		return fmt.Errorf("update configuration %s: %w", path, err)
	}
	change(cluster)
	return cluster.SaveFile(path)
}

// SaveFile replaces the file at path atomically.
func (c *Cluster) SaveFile(path string) error {
	var content bytes.Buffer
	encoder := yaml.NewEncoder(&content)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(c), encoder.Close()); err != nil {
		return fmt.Errorf("encode configuration %s: %w", path, err)
	}
	return atomicfile.WriteFile(path, content.Bytes(), 0o644)
}
