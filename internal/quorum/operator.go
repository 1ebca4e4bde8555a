package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/epochvol/epochvol/internal/clock"
	"github.com/epochvol/epochvol/internal/wire"
	"github.com/epochvol/epochvol/internal/wire/wireconnect"
)

const operatorRetryDelay = 200 * time.Millisecond

// ErrNoLeader means that no controller that answered is the leader.
var ErrNoLeader = errors.New("the quorum has no leader")

// Operator inspects and changes the quorum from outside, through a client of each controller, by name.
type Operator map[string]wireconnect.QuorumServiceClient

// FetchStates asks every controller at once. Each name is in exactly one of the two results.
func (o Operator) FetchStates(ctx context.Context) (map[string]*wire.MemberState, map[string]error) {
	ctx, cancel := context.WithTimeout(ctx, peerPollTimeout)
	defer cancel()
	states, failures := map[string]*wire.MemberState{}, map[string]error{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for name, client := range o {
		calls.Go(func() {
			state, err := client.GetMemberState(ctx, &wire.GetMemberStateRequest{})
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err != nil:
				failures[name] = err
			case state.Name != name:
				failures[name] = fmt.Errorf("controller %s answered in its place", state.Name)
			default:
				states[name] = state
			}
		})
	}
	calls.Wait()
	return states, failures
}

// ReplaceMember removes the named member, adds it as a learner, and waits until ctx is done for its
// promotion. If that controller has answered no poll, it returns false as soon as the learner is added.
func (o Operator) ReplaceMember(ctx context.Context, name string) (isPromoted bool, err error) {
	var oldID uint64
	hasOldID, hasAnswered, lastError := false, false, ErrNoLeader
	for ok := true; ok; ok = clock.SleepFor(ctx, operatorRetryDelay) {
		states, _ := o.FetchStates(ctx)
		hasAnswered = hasAnswered || states[name] != nil
		leader := FindLeader(slices.Collect(maps.Values(states)))
		if leader == nil {
			continue
		}
		listed := FindMember(leader.Raft.Members, name)
		if !hasOldID {
			oldID, hasOldID = listed.GetId(), true
		}
		if listed != nil && listed.Id != oldID {
			if !listed.IsLearner || !hasAnswered {
				return !listed.IsLearner, nil
			}
			lastError = errors.New("the learner has not caught up; the leader promotes it once it has, so start its controller if that has stopped")
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, membershipTimeout+peerPollTimeout)
		_, err := o[leader.Name].ReplaceMember(callContext, &wire.ReplaceMemberRequest{Name: name, ListedMemberId: listed.GetId()})
		cancel()
		if connect.CodeOf(err) == connect.CodeNotFound {
			return false, err
		} else if err != nil && ctx.Err() == nil {
			lastError = err
		}
	}
	return false, fmt.Errorf("replace member %s: %w", name, lastError)
}

// RemoveMember removes the member of the named controller, which must be stopped. It retries until
// ctx is done or no answering controller lists that member.
func (o Operator) RemoveMember(ctx context.Context, name string) error {
	lastError := ErrNoLeader
	for ok := true; ok; ok = clock.SleepFor(ctx, operatorRetryDelay) {
		states, _ := o.FetchStates(ctx)
		if states[name] != nil {
			lastError = errControllerRunning
			break
		}
		answers := slices.Collect(maps.Values(states))
		leader := FindLeader(answers)
		if leader == nil {
			continue
		}
		request := &wire.RemoveMemberRequest{Name: name, ListedMemberId: FindMember(leader.Raft.Members, name).GetId()}
		callContext, cancel := context.WithTimeout(ctx, membershipTimeout+peerPollTimeout)
		_, err := o[leader.Name].RemoveMember(callContext, request)
		cancel()
		listsMember := func(state *wire.MemberState) bool { return FindMember(state.Raft.GetMembers(), name) != nil }
		if err == nil && !slices.ContainsFunc(answers, listsMember) {
			return nil
		}
		if ctx.Err() == nil {
			lastError = cmp.Or(err, errors.New("a controller has not applied the committed removal yet"))
		}
	}
	return fmt.Errorf("remove member %s: %w", name, lastError)
}
