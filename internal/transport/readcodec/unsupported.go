package readcodec

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

// ErrUnsupported marks a well-formed request of a later release. Another node may answer it.
var ErrUnsupported = errors.New("unsupported request")

// CheckSupport returns ErrUnsupported if request has a field or requires a feature that this binary lacks.
// It names each nested message, because a traversal by reflection allocates.
func CheckSupport(request *seguepb.ReadRequest) error {
	if missing := feature.Set(request.GetRequiredFeatures()) &^ feature.GetSupported(); missing != 0 {
		return fmt.Errorf("%w: the features %s are unknown", ErrUnsupported, missing)
	}
	return errors.Join(checkFields(request), checkFields(request.GetSearch()), checkExpression(request.GetFilter()))
}

func checkExpression(expression *seguepb.Expression) error {
	if expression == nil {
		return nil
	}
	for _, operand := range expression.GetOperands() {
		if err := checkExpression(operand); err != nil {
			return err
		}
	}
	for _, step := range expression.GetPath() {
		if err := checkFields(step); err != nil {
			return err
		}
	}
	return errors.Join(checkFields(expression), checkFields(expression.GetValues()))
}

// checkFields ignores nested messages. message may be a nil pointer.
func checkFields[Message any, Pointer interface {
	*Message
	proto.Message
}](message Pointer) error {
	if message == nil {
		return nil
	}
	reflected := message.ProtoReflect()
	if len(reflected.GetUnknown()) == 0 {
		return nil
	}
	number, _, _ := protowire.ConsumeTag(reflected.GetUnknown())
	return fmt.Errorf("%w: field %d of %s is unknown", ErrUnsupported, number, reflected.Descriptor().Name())
}
