package admin

import (
	"maps"
	"net/http"
	"net/url"
	"slices"

	"ringtalk/internal/network/httpapi"
)

// listParameters names the query parameters that may be repeated.
var listParameters = []string{"group", "name", "tag", "talker"}

// optionalFilters names the query parameters for which an empty value means the same as their absence.
var optionalFilters = []string{
	"actor", "after", "before", "cursor", "from", "group", "limit", "name", "since", "tag", "talker", "target", "text", "to",
}

// parametersByPattern has the query parameters of each route that has any, besides the stepParameter of routeChange.
var parametersByPattern = map[string][]string{
	"GET " + alarmsPath:                         {"all", "unresolved"},
	"GET " + auditPath:                          {"actor", "target", "since", "before", "limit", "short_pages"},
	"GET " + displayNamesPath:                   {"name"},
	"GET " + groupsPath:                         {"members", "page", restoredOnlyParameter},
	"GET " + groupsPath + "/{name}/status":      {"omit_emergencies"},
	"GET " + handsetsPath:                       {"tag", "page", restoredOnlyParameter},
	"POST " + incidentsPath:                     {"wait"},
	"POST " + incidentsPath + "/{name}/members": {"wait"},
	"GET " + rangePath + "/snapshot":            {commandVersionParameter},
	"GET " + rangePath + "/replaced":            {"server", "rebuild_generation"},
	"DELETE " + rangePath + "/replaced":         {"server", "rebuild_generation"},
	"GET " + recordingsPath:                     {"group", "talker", "from", "to", "limit", "cursor"},
	"GET " + recordingsPath + "/export":         {"group", "talker", "from", "to"},
	"GET /v1/search":                            {"kind", "text", "after", "limit", "former"},
	"DELETE " + serversPath + "/{name}":         {"force"},
	"PUT " + serversPath + "/{name}/drain":      {"base_version"},
	"DELETE " + serversPath + "/{name}/drain":   {"base_version"},
}

// checkParameters refuses a query of which the route would ignore a part.
func (r *request) checkParameters() error {
	parameters, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return httpapi.NewError(http.StatusBadRequest, "query %.80q is malformed: %v", r.URL.RawQuery, err)
	}
	known := parametersByPattern[r.Pattern]
	if r.handler.changePatterns[r.Pattern] {
		known = append(slices.Clip(known), stepParameter)
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		switch values := parameters[name]; {
		case len(known) == 0:
			return httpapi.NewError(http.StatusBadRequest, "query parameter %.40q is unknown, expected none", name)
		case !slices.Contains(known, name):
			return httpapi.NewError(http.StatusBadRequest, "query parameter %.40q is unknown, expected one of %v", name, known)
		case len(values) > 1 && !slices.Contains(listParameters, name):
			return httpapi.NewError(http.StatusBadRequest, "query parameter %q has %d values, expected 1", name, len(values))
		case values[0] == "" && !slices.Contains(optionalFilters, name):
			return httpapi.NewError(http.StatusBadRequest, "query parameter %q has no value", name)
		}
	}
	return nil
}
