package coordinator

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// The proxy checks the client protocol's rules. These checks protect the catalog and its readers.
const (
	maxNameLength     = 255
	maxShardCount     = 1024
	maxReplicaCount   = 1024
	maxAttributeBytes = 256 << 10
)

func newInvalidError(message string, arguments ...any) error {
	return status.Errorf(codes.InvalidArgument, message, arguments...)
}

func validateName(subject, name string) error {
	if database, localName, isQualified := strings.Cut(name, "."); isQualified && len(database) <= maxNameLength &&
		!catalog.IsReservedName(name) {
		name = localName
	}
	if name == "" || len(name) > maxNameLength {
		return newInvalidError("the %s name has %d bytes, expected 1 to %d", subject, len(name), maxNameLength)
	}
	if catalog.IsReservedName(name) {
		return newInvalidError("the %s name %q is reserved for dropped collections", subject, name)
	}
	return nil
}

// checkQueryNodeCount refuses a replica count that the query nodes cannot hold. A node counts for as long as
// placement waits for it, so that a restart or a short silence fails no request.
func (s *scheduler) checkQueryNodeCount(replicaCount uint32) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queryNodeIDs := map[string]bool{}
	for id, registration := range s.registrations {
		if slices.Contains(registration.GetCapabilities(), placement.CapabilityQuery) {
			queryNodeIDs[id] = true
		}
	}
	for id, node := range s.nodes {
		if node.hasCapability(placement.CapabilityQuery) && !s.isExpired(node, time.Now()) {
			queryNodeIDs[id] = true
		}
	}
	queryNodeCount := uint32(len(queryNodeIDs))
	if replicaCount > queryNodeCount {
		return newInvalidError("replica_number is %d, but the cluster has %d query nodes", replicaCount, queryNodeCount)
	}
	return nil
}

func validateReplicaCount(count uint32) error {
	if count > maxReplicaCount {
		return newInvalidError("the replica count is %d, expected at most %d", count, maxReplicaCount)
	}
	return nil
}

func validateAttributes(attributes map[string][]byte) error {
	byteCount := 0
	for name, value := range attributes {
		byteCount += len(name) + len(value)
	}
	if byteCount > maxAttributeBytes {
		return newInvalidError(
			"the collection's attributes have %d bytes, expected at most %d",
			byteCount,
			maxAttributeBytes,
		)
	}
	return nil
}

func validateCreateRequest(request *seguepb.CreateCollectionRequest) error {
	if request.GetShardCount() > maxShardCount {
		return newInvalidError("the shard count is %d, expected at most %d", request.GetShardCount(), maxShardCount)
	}
	return cmp.Or(validateName("collection", request.GetName()), validateReplicaCount(request.GetReplicaCount()),
		validateAttributes(request.GetAttributes()), validateSchema(request.GetSchema()))
}

func validateAlterRequest(request *seguepb.AlterCollectionRequest) error {
	for fieldID, metric := range request.GetMetrics() {
		if _, known := seguepb.Metric_name[int32(metric)]; !known {
			return newInvalidError("field %d: metric %d is unknown", fieldID, metric)
		}
	}
	if request.GetNewName() != "" {
		if err := validateName("collection", request.GetNewName()); err != nil {
			return err
		}
	}
	return validateReplicaCount(request.GetReplicaCount())
}

func validateSchema(collectionSchema *seguepb.Schema) error {
	ids, names := map[uint32]bool{}, map[string]bool{}
	primaryKeyCount := 0
	for _, field := range collectionSchema.GetFields() {
		name, dataType := field.GetName(), field.GetType()
		if err := validateName("field", name); err != nil {
			return err
		}
		if field.GetId() < schema.FirstFieldID || ids[field.GetId()] || names[name] {
			return newInvalidError(
				"field %q (ID %d) needs a unique name and a unique ID of at least %d",
				name,
				field.GetId(),
				schema.FirstFieldID,
			)
		}
		ids[field.GetId()], names[name] = true, true
		if _, known := seguepb.DataType_name[int32(dataType)]; !known ||
			dataType == seguepb.DataType_DATA_TYPE_UNSPECIFIED {
			return newInvalidError("field %q has the unknown type %d", name, dataType)
		}
		if schema.IsVector(field) && (field.GetDimension() == 0 || field.GetNullable()) {
			return newInvalidError("vector field %q needs a positive dimension and must not be nullable", name)
		}
		if function := field.GetBm25Function(); function != nil {
			input := schema.FindField(collectionSchema, function.GetInputFieldId())
			if !schema.IsSparse(field) || input.GetType() != schema.TypeString || input.GetAnalyzer() == nil {
				return newInvalidError(
					"BM25 field %q must be a sparse vector whose input is a string with an analyzer",
					name,
				)
			}
		}
		if !field.GetPrimaryKey() {
			continue
		}
		primaryKeyCount++
		if dataType != seguepb.DataType_DATA_TYPE_INT64 && dataType != seguepb.DataType_DATA_TYPE_STRING ||
			field.GetNullable() {
			return newInvalidError("primary key %q must be an int64 or a string, and must not be nullable", name)
		}
	}
	if primaryKeyCount != 1 {
		return newInvalidError("the schema has %d primary keys, expected 1", primaryKeyCount)
	}
	return nil
}
