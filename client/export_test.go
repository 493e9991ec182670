package client

// ResolveUDPAddress lets a test replace the name service.
var ResolveUDPAddress = &resolveUDPAddress

// SaveRenewed is the default RenewalConfig.Save.
var SaveRenewed = saveRenewed
