package milvusapi

import (
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/internal/transport/unary"
)

// listMethodTraits returns the value of unary.Config.MethodTraits.
func listMethodTraits() map[string]unary.MethodTraits {
	traitsByMethod := map[string]unary.MethodTraits{}
	for _, method := range milvuspb.MilvusService_ServiceDesc.Methods {
		var traits unary.MethodTraits
		switch name := method.MethodName; name {
		case "Search", "HybridSearch", "Query":
			traits.IsShort, traits.IsReadOnly = true, true
		case "Insert", "Upsert":
			traits.IsShort, traits.UsesDelivery = true, true
		case "Delete":
			// A delete by key is short. One by filter calls unary.DeferLongCall.
			traits.IsShort, traits.IsLongWrite, traits.UsesDelivery = true, true, true
		default:
			isPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
			traits.IsShort = slices.ContainsFunc([]string{"Check", "Describe", "Get", "Has", "List", "Show"}, isPrefix)
			traits.MayBeLocal, traits.UsesDelivery = true, !traits.IsShort
			traits.IsReadOnly = traits.IsShort || isPrefix("Select")
		}
		traitsByMethod[MethodPrefix+method.MethodName] = traits
	}
	return traitsByMethod
}
