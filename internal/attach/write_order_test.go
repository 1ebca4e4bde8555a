package attach

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

const orderBlockBytes = 4096

// orderClient modifies only the block that has its index in orderScenario.clients.
type orderClient struct {
	connection *nbd.Client
	index      int
	// proxy is nil for a direct client.
	proxy *Proxy
	// firstSuccessorIndex is that of the first client that was opened after this one had closed, or 0.
	firstSuccessorIndex           int
	submittedCount, answeredCount int
	results                       chan error
}

type orderScenario struct {
	t      *testing.T
	random *rand.Rand
	owner  *gatedOwner
	// routes has each proxy, and nil.
	routes               []*Proxy
	clients, openClients []*orderClient
}

// A seed determines the operations. No assertion depends on their timing.
func TestRandomClientsOfSharedAttachmentsKeepOrderAndProgress(t *testing.T) {
	const seedCount, roundCount = 16, 16
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := orderScenario{t: t, random: rand.New(rand.NewPCG(seed, 0)), owner: startGatedOwner(t), routes: []*Proxy{nil}}
			for _, isRemote := range []bool{false, false, true} {
				s.routes = append(s.routes, startSharedProxy(t, s.owner.controller, isRemote))
			}
			for range roundCount {
				s.runRound()
			}
			for len(s.openClients) > 0 {
				s.closeClient(s.openClients[0])
			}
			for _, proxy := range s.routes[1:] {
				nbdtest.WaitUntil(t, "the proxy released its clients", func() bool { return proxy.server.GetConnectionCount() == 0 })
			}
			s.checkExecutions()
		})
	}
}

// runRound queues writes behind the gate, closes some of their clients, and lets a successor overtake them.
func (s *orderScenario) runRound() {
	for clientCount := 2 + s.random.IntN(6); len(s.openClients) < clientCount; {
		s.openClient(s.chooseRoute())
	}
	successorRoute := s.chooseRoute()
	s.owner.closeGate()
	for _, c := range slices.Clone(s.openClients) {
		if c.proxy != successorRoute || c.proxy == nil {
			// The largest count hides the client's close from its proxy.
			c.submitRequests(nbd.CommandWriteZeroes, []int{0, 1, 8, maxConnectionRequestCount + 1}[s.random.IntN(4)])
		}
	}
	s.waitUntilForwarded()
	if s.random.IntN(4) == 0 {
		s.writeOnce(nil)
	}
	faults := s.random.IntN(8)
	s.injectFault(faults == 0, faults == 1 || faults == 2)
	for _, c := range slices.Clone(s.openClients) {
		if s.random.IntN(2) == 0 {
			s.closeClient(c)
		}
	}
	s.writeOnce(successorRoute)
	s.injectFault(faults == 3, faults == 2 || faults == 4)
	s.owner.openGate()
	for _, c := range s.openClients {
		s.awaitReplies(c)
	}
	s.waitUntilForwarded()
}

// waitUntilForwarded returns once each proxy holds exactly the unanswered requests of its open clients.
func (s *orderScenario) waitUntilForwarded() {
	const requestBytes = 1 << 10
	expectedBytes := map[*Proxy]int64{}
	for _, c := range s.openClients {
		expectedBytes[c.proxy] += int64(min(c.submittedCount-c.answeredCount, maxConnectionRequestCount)) * requestBytes
	}
	for _, proxy := range s.routes[1:] {
		nbdtest.WaitUntil(s.t, "the proxy had the open clients' requests", func() bool {
			return proxy.server.GetPooledBytes() == expectedBytes[proxy]
		})
	}
}

func (s *orderScenario) chooseRoute() *Proxy { return s.routes[s.random.IntN(len(s.routes))] }

func (s *orderScenario) injectFault(isDisconnection, isMove bool) {
	if isDisconnection {
		s.owner.disconnectProxies()
	}
	if isMove {
		for _, c := range slices.Clone(s.openClients) {
			if c.proxy == nil {
				s.closeClient(c)
			}
		}
		s.owner.moveVolume()
	}
}

func (s *orderScenario) openClient(proxy *Proxy) *orderClient {
	uri := s.owner.getURI()
	if proxy != nil {
		uri = proxy.URI
	}
	connection, err := nbd.DialExport(s.t.Context(), uri, nbd.DialOptions{})
	nbdtest.RequireSuccess(s.t, err)
	s.t.Cleanup(func() { _ = connection.Close() })
	c := &orderClient{connection: connection, index: len(s.clients), proxy: proxy, results: make(chan error, maxConnectionRequestCount+1)}
	s.clients, s.openClients = append(s.clients, c), append(s.openClients, c)
	return c
}

func (s *orderScenario) closeClient(c *orderClient) {
	nbdtest.RequireSuccess(s.t, c.connection.Close())
	<-c.connection.GetClosedChannel()
	c.firstSuccessorIndex = len(s.clients)
	s.openClients = slices.DeleteFunc(s.openClients, func(other *orderClient) bool { return other == c })
}

func (s *orderScenario) writeOnce(proxy *Proxy) {
	c := s.openClient(proxy)
	c.submitRequests(nbd.CommandTrim, 1)
	s.awaitReplies(c)
	s.closeClient(c)
}

func (c *orderClient) submitRequests(command nbd.Command, count int) {
	c.submittedCount += count
	for range count {
		c.connection.SubmitRequest(&nbd.Request{
			Command: command, Offset: uint64(c.index) * orderBlockBytes, Length: orderBlockBytes,
			OnComplete: func(request *nbd.Request) { c.results <- request.Err },
		})
	}
}

func (s *orderScenario) awaitReplies(c *orderClient) {
	for ; c.answeredCount < c.submittedCount; c.answeredCount++ {
		nbdtest.RequireSuccess(s.t, nbdtest.ReceiveValue(s.t, c.results))
	}
}

func (s *orderScenario) checkExecutions() {
	newestIndex, executedCounts := 0, make([]int, len(s.clients))
	for _, executed := range s.owner.listExecutions() {
		c := s.clients[executed.offset/orderBlockBytes]
		if c.firstSuccessorIndex <= newestIndex {
			s.t.Fatalf("a write of client %d follows one of client %d, which was opened after its close", c.index, newestIndex)
		}
		newestIndex = max(newestIndex, c.index)
		executedCounts[c.index]++
	}
	for _, c := range s.clients {
		if actual := executedCounts[c.index]; actual < c.answeredCount {
			s.t.Errorf("the owner executed %d writes of client %d, expected at least the %d answered ones", actual, c.index, c.answeredCount)
		}
	}
}
