// Package loopback gives tests addresses that other tests do not use.
package loopback

import (
	"fmt"
	"math/rand/v2"
)

// ChooseHost returns a random loopback address, on which a closed port stays free. On 127.0.0.1,
// any listener or outgoing connection of another test can take that port.
func ChooseHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}
