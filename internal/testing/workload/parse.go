package workload

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"

	"ringtalk/internal/base/inputfile"
)

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	content, err := inputfile.ReadText(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	workload, err := Parse(content)
	if err == nil {
		err = workload.Network.HandsetTrace.load(filepath.Dir(path))
	}
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

// Parse decodes a workload, applies the defaults and validates it. An unknown key is an error.
// Unlike Load, it does not read the traces.
func Parse(content []byte) (*Workload, error) {
	workload := &Workload{
		Sites:           1,
		Groups:          Groups{MinSize: 2, PerHandset: 1},
		Talk:            Talk{BurstMedian: 3900, FrameBytes: 60},
		Network:         Network{NAT: NAT{Timeout: defaultNATTimeout}},
		IdleDuration:    2,
		FinishDuration:  30,
		RelayUplinkKbps: 512,
	}
	if err := json.Unmarshal(content, workload); err != nil {
		return nil, err
	}
	var document any
	if err := json.Unmarshal(content, &document); err != nil {
		return nil, err
	}
	if err := checkKeys(document, reflect.TypeFor[Workload](), ""); err != nil {
		return nil, err
	}
	for index := range workload.Faults {
		applyFaultDefaults(&workload.Faults[index])
	}
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	return workload, nil
}

func applyFaultDefaults(fault *Fault) {
	if fault.Count == 0 {
		fault.Count = 1
	}
	if targets, isKnown := targetsByAction[fault.Action]; isKnown && fault.Target == "" {
		fault.Target = targets[0]
	}
}

// checkKeys compares the keys of a decoded object with the fields of structType. Unlike
// json.Decoder.DisallowUnknownFields, it is case-sensitive, reports the whole path of a key and
// detects missing keys.
func checkKeys(document any, structType reflect.Type, prefix string) error {
	object, _ := document.(map[string]any)
	var missingKey string
	for field := range structType.Fields() {
		if !field.IsExported() {
			continue
		}
		key := field.Tag.Get("json")
		value := object[key]
		delete(object, key)
		if value == nil {
			if field.Tag.Get("required") != "" && missingKey == "" {
				missingKey = key
			}
		} else if err := checkNestedKeys(value, field.Type, prefix+key); err != nil {
			return err
		}
	}
	if len(object) > 0 {
		return fmt.Errorf("unknown key %q", prefix+slices.Sorted(maps.Keys(object))[0])
	}
	if missingKey != "" {
		return fmt.Errorf("missing key %q", prefix+missingKey)
	}
	return nil
}

func checkNestedKeys(value any, valueType reflect.Type, path string) error {
	if valueType.Kind() == reflect.Struct {
		return checkKeys(value, valueType, path+".")
	}
	elements, _ := value.([]any)
	for index, element := range elements {
		if err := checkKeys(element, valueType.Elem(), fmt.Sprintf("%s[%d].", path, index)); err != nil {
			return err
		}
	}
	return nil
}
