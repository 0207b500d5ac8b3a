package emulator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/gofiber/fiber/v3"
)

const trapPath = StoreControlPath + "/trap"

// TrapAction is what happens to a trapped request. Its sender never gets a response.
type TrapAction string

// The actions.
const (
	// TrapDrop never applies the request.
	TrapDrop TrapAction = "drop"
	// TrapApplyFirst applies the request before it is reported.
	TrapApplyFirst TrapAction = "apply-first"
	// TrapApplyLate applies the request at the end of Trap.Hold, even if its sender has exited.
	TrapApplyLate TrapAction = "apply-late"
)

// Trap selects one request to the store, so that a test can stop its sender at that point.
type Trap struct {
	Method string `json:"method"`
	// KeyPattern is a regular expression for the object's key.
	KeyPattern string `json:"key_pattern"`
	// SkipCount is the number of matching requests that pass first.
	SkipCount int        `json:"skip_count"`
	Action    TrapAction `json:"action"`
	// Hold is the time from the report until the request's connection closes.
	Hold time.Duration `json:"hold"`
	// Timeout is the time after which the trap is removed.
	Timeout time.Duration `json:"timeout"`
}

// TrappedRequest is the request that a Trap selected.
type TrappedRequest struct {
	Key           string `json:"key"`
	RemoteAddress string `json:"remote_address"`
}

// WaitForTrap sets a trap in the store at the URL endpoint, and returns the request that it selects.
func WaitForTrap(ctx context.Context, endpoint string, trap Trap) (trapped TrappedRequest, err error) {
	ctx, cancel := context.WithTimeout(ctx, trap.Timeout+controlTimeout)
	defer cancel()
	body, err := json.Marshal(trap)
	if err != nil {
		return trapped, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, endpoint+trapPath, bytes.NewReader(body))
	if err != nil {
		return trapped, err
	}
	reply, err := controlClient.Do(request)
	if err != nil {
		return trapped, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return trapped, fmt.Errorf("trap for %s %q: status %d", trap.Method, trap.KeyPattern, reply.StatusCode)
	}
	return trapped, json.NewDecoder(reply.Body).Decode(&trapped)
}

type activeTrap struct {
	Trap
	pattern *regexp.Regexp
	trapped chan TrappedRequest
}

type trapSet struct {
	mutex sync.Mutex
	traps map[*activeTrap]struct{}
}

func (s *trapSet) serveTrap(request fiber.Ctx) error {
	trap := &activeTrap{trapped: make(chan TrappedRequest, 1)}
	err := json.Unmarshal(request.Body(), &trap.Trap)
	if err == nil {
		trap.pattern, err = regexp.Compile(trap.KeyPattern)
	}
	if err != nil {
		return request.Status(http.StatusBadRequest).SendString(err.Error())
	}
	s.mutex.Lock()
	if s.traps == nil {
		s.traps = map[*activeTrap]struct{}{}
	}
	s.traps[trap] = struct{}{}
	s.mutex.Unlock()
	select {
	case trapped := <-trap.trapped:
		return request.JSON(trapped)
	case <-time.After(trap.Timeout):
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.traps, trap)
		return request.SendStatus(http.StatusRequestTimeout)
	}
}

// takeTrap removes and returns the trap that selects a request, or returns nil.
func (s *trapSet) takeTrap(method, key string) *activeTrap {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for trap := range s.traps {
		if trap.Method == method && trap.pattern.MatchString(key) {
			if trap.SkipCount--; trap.SkipCount < 0 {
				delete(s.traps, trap)
				return trap
			}
		}
	}
	return nil
}

func (s *trapSet) applyTraps(request fiber.Ctx) error {
	_, key, _ := strings.Cut(strings.TrimPrefix(request.Path(), "/"), "/")
	trap := s.takeTrap(request.Method(), key)
	if trap == nil {
		return request.Next()
	}
	connection := request.RequestCtx().Conn()
	if trap.Action == TrapApplyFirst {
		_ = request.Next()
	}
	trap.trapped <- TrappedRequest{Key: strings.Clone(key), RemoteAddress: connection.RemoteAddr().String()}
	time.Sleep(trap.Hold)
	if trap.Action == TrapApplyLate {
		// The kernel has buffered the body of a small request.
		_ = request.Next()
	}
	return connection.Close()
}
