package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/cluster/gate"
)

// maxLoggedRequestLength is in characters. The names come first in a request, and a schema can be large.
const maxLoggedRequestLength = 600

// loggedMethods change the catalog or the cluster's settings. No request of these holds a secret.
var loggedMethods = []string{
	"CreateCollection", "AlterCollection", "DropCollection", "SetAlias", "UndropCollection", "PurgeCollection",
	"ChangeDatabase", "CreateSnapshot", "RestoreSnapshot", "DropSnapshot", "Repair", "DrainNodes",
	"FinalizeUpgrade", "CancelUpgrade", "Downgrade", "SetConversion", "SetConversionOrder",
}

// addChangeLog returns service with a log line for each call of loggedMethods.
func addChangeLog(service grpc.ServiceDesc, logger *slog.Logger) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for index, method := range service.Methods {
		if !slices.Contains(loggedMethods, method.MethodName) {
			continue
		}
		service.Methods[index].Handler = func(
			server any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor,
		) (any, error) {
			var request any
			response, err := method.Handler(server, ctx, func(message any) error {
				request = message
				return decode(message)
			}, interceptor)
			if !errors.Is(err, errNotLeader) {
				logger.Info("change requested", "method", method.MethodName,
					"request", fmt.Sprintf("%.*s", maxLoggedRequestLength, request), "error", err)
			}
			return response, err
		}
	}
	return &service
}

// logGateChanges logs each state of the gate that this process sees.
func logGateChanges(keeper *gate.Keeper, logger *slog.Logger) {
	var mutex sync.Mutex
	previous := keeper.GetCluster().GetGate()
	keeper.Subscribe(func() {
		mutex.Lock()
		defer mutex.Unlock()
		if current := keeper.GetCluster().GetGate(); !proto.Equal(current, previous) {
			previous = current
			logger.Info("the gate has changed", "state", gate.FormatState(current),
				"generation", current.GetGeneration(), "target_generation", current.GetTargetGeneration())
		}
	})
}
