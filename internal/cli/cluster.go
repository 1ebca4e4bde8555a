package cli

import (
	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/config"
)

// loadConfig reads and validates the selected cluster's configuration.
func (a *application) loadConfig() (*config.Cluster, error) {
	path, err := a.getConfigPath()
	if err != nil {
		return nil, err
	}
	return config.LoadFile(path)
}

// openClient returns a client of the selected cluster.
func (a *application) openClient(options ...client.Option) (*client.Client, error) {
	path, err := a.getConfigPath()
	if err != nil {
		return nil, err
	}
	return client.OpenClient(path, append(options, client.WithRetryTimeout(a.retryTimeout))...)
}
