package nbd

import (
	"net"
	"testing"

	"github.com/epochvol/epochvol/test/costgrowth"
)

// holdingExport completes no request.
type holdingExport struct{ Export }

func (holdingExport) SubmitRequest(*Request) {}

// newOrderedConnection returns a connection without a socket, whose client counts as open.
func newOrderedConnection(server *Server, order *writeOrder) *connection {
	socket, _ := net.Pipe()
	c := newConnection(server, socket)
	c.export, c.order = holdingExport{}, order
	c.predecessorsDrained = order.members.addConnection(c)
	return c
}

func submitFirstWrite(t *testing.T, c *connection) *serverRequest {
	request := c.newServerRequest(requestHeader{command: CommandTrim, length: 1}, budgetUsage{})
	request.clientNumber, request.isFirstOfClient = c.acceptNumber, true
	if !c.order.submitInOrder(c, request) {
		t.Fatalf("the first write of connection %d waits", c.acceptNumber)
	}
	return request
}

func TestCostOfAConnectionIsIndependentOfTheOtherConnections(t *testing.T) {
	for name, prepareOther := range map[string]func(*connection){
		"idle":    func(*connection) {},
		"writing": func(c *connection) { submitFirstWrite(t, c) },
		"closed":  func(c *connection) { c.order.members.markClosed(c) },
		"proxy":   func(c *connection) { c.order.proxies.PushBack(c) },
	} {
		t.Run(name, func(t *testing.T) {
			costgrowth.RequireConstantCost(t, func(connectionCount int) func() {
				server, order := NewServer(ServerOptions{}), &writeOrder{}
				for range connectionCount {
					prepareOther(newOrderedConnection(server, order))
				}
				return func() {
					order.members.listNewest()
					c := newOrderedConnection(server, order)
					submitFirstWrite(t, c).CompleteRequest(nil)
					c.endInput()
				}
			})
		})
	}
}

func TestSuccessorWaitsForEveryClosedPredecessor(t *testing.T) {
	for _, endOrder := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 2, 0}, {0, 2, 1}} {
		var members connectionList
		predecessors := []*connection{{}, {}, {}}
		for _, c := range predecessors {
			members.addConnection(c)
			members.markClosed(c)
		}
		successor := &connection{}
		drained := members.addConnection(successor)
		members.markClosed(successor) // A later close delays nothing.
		for _, index := range endOrder {
			select {
			case <-drained:
				t.Errorf("endOrder=%v: the wait ended before the input of connection %d", endOrder, index)
			default:
			}
			members.removeConnection(predecessors[index])
		}
		<-drained
	}
}
