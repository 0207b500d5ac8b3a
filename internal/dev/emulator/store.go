package emulator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/backend/meta"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/embedgw"
	"github.com/versity/versitygw/s3api"
)

// StoreControlPath serves StoreStatus on GET and takes Conditions on PUT. It is not a valid bucket name.
const StoreControlPath = "/_emulator"

const slowDownResponse = `<?xml version="1.0" encoding="UTF-8"?><Error><Code>SlowDown</Code><Message>Injected by the emulator.</Message></Error>`

// StoreConfig configures RunStore.
type StoreConfig struct {
	ListenAddress string
	// Directory holds one subdirectory per bucket, with one file per object.
	Directory            string
	Bucket               string
	AccessKey, SecretKey string
	Conditions           Conditions
}

type store struct {
	link  link
	traps trapSet

	mutex  sync.Mutex
	status StoreStatus
}

// RunStore serves S3 until ctx ends. It synchronizes each object to disk before it acknowledges the
// PUT. A process can run one store at a time.
func RunStore(ctx context.Context, config StoreConfig) error {
	var server store
	if err := server.setConditions(config.Conditions); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(config.Directory, config.Bucket), 0o755); err != nil {
		return err
	}
	backend, err := posix.New(config.Directory, meta.XattrMeta{}, posix.PosixOpts{
		Fsync:          true,
		AbsolutePaths:  true,
		ObjectLockMode: posix.ObjectLockModeLocal,
		// The ETag is the upload's checksum. MD5 would cost more CPU than the rest of a PUT.
		DataIntegrityEtag: true,
		// Each ranged GET allocates a buffer of this size, also for a few bytes. The default is 1 MiB.
		IOBufferSize: 128 << 10,
	})
	if err != nil {
		return fmt.Errorf("open store directory %s: %w", config.Directory, err)
	}
	err = embedgw.RunVersityGW(ctx, &laggingBackend{Posix: backend, store: &server}, &embedgw.Config{
		RootUserAccess:    config.AccessKey,
		RootUserSecret:    config.SecretKey,
		Ports:             []string{config.ListenAddress},
		MaxConnections:    100_000,
		MaxRequests:       100_000,
		MultipartMaxParts: 10_000,
		KeepAlive:         true,
		Quiet:             true,
		S3Options: []s3api.Option{
			s3api.WithWrapListener(
				func(listener net.Listener) net.Listener { return linkListener{listener, &server.link} },
			),
			s3api.WithRoute(http.MethodGet, StoreControlPath, server.serveStatus),
			s3api.WithRoute(http.MethodPut, StoreControlPath, server.serveConditions),
			s3api.WithRoute(http.MethodPut, trapPath, server.traps.serveTrap),
			s3api.WithMiddleware("/", server.applyConditions),
			s3api.WithMiddleware("/", server.applyUploadFaults),
			s3api.WithMiddleware("/", server.traps.applyTraps),
		},
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func (s *store) setConditions(conditions Conditions) error {
	if err := conditions.Validate(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.Conditions = conditions
	s.link.connectionBytesPerSecond.Store(int64(conditions.ConnectionMiBPerSecond * (1 << 20)))
	s.link.setRate(int64(conditions.MiBPerSecond * (1 << 20)))
	return nil
}

func (s *store) getConditions() Conditions {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.status.Conditions
}

func (s *store) serveStatus(request fiber.Ctx) error {
	s.mutex.Lock()
	status := s.status
	s.mutex.Unlock()
	status.Counters.ReceivedBytes, status.Counters.SentBytes = s.link.receivedBytes.Load(), s.link.sentBytes.Load()
	return request.JSON(status)
}

func (s *store) serveConditions(request fiber.Ctx) error {
	var conditions Conditions
	err := json.Unmarshal(request.Body(), &conditions)
	if err == nil {
		err = s.setConditions(conditions)
	}
	if err != nil {
		return request.Status(http.StatusBadRequest).SendString(err.Error())
	}
	return s.serveStatus(request)
}

// admitRequest counts a request and draws its faults.
func (s *store) admitRequest(request fiber.Ctx) (conditions Conditions, refused, lost bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	conditions, counters := s.status.Conditions, &s.status.Counters
	refused = drawWithProbability(conditions.ErrorFraction)
	switch {
	case request.Method() == http.MethodPut || request.Method() == http.MethodPost:
		counters.PutCount++
		keyPart := conditions.RefusedUploadKeyPart
		refused = refused || keyPart != "" && strings.Contains(request.Path(), keyPart)
	case request.Method() == http.MethodDelete:
		counters.DeleteCount++
	case request.Query("list-type") != "":
		counters.ListCount++
	default:
		counters.GetCount++
	}
	if refused || conditions.Outage {
		counters.ErrorCount++
	} else if lost = drawWithProbability(conditions.LostResponseFraction); lost {
		counters.LostResponseCount++
	}
	return conditions, refused, lost
}

func (s *store) applyConditions(request fiber.Ctx) error {
	connection := request.RequestCtx().Conn().(*linkConnection)
	conditions, refused, lost := s.admitRequest(request)
	if conditions.Outage {
		return connection.Close()
	}
	// The request takes effect at a random point of its latency, so that requests overtake each other.
	latency := conditions.getLatency(rand.NormFloat64())
	latencyBefore := time.Duration(rand.Float64() * float64(latency))
	time.Sleep(latencyBefore)
	var err error
	if refused {
		err = request.Status(http.StatusServiceUnavailable).Type("xml").SendString(slowDownResponse)
	} else {
		err = request.Next()
	}
	time.Sleep(latency - latencyBefore)
	if lost {
		return connection.Close()
	}
	var responseBytes int64
	if request.Method() != http.MethodHead {
		responseBytes = int64(max(request.Response().Header.ContentLength(), 0))
	}
	connection.queueBytes(responseBytes)
	return err
}
