package extension

// AdmittedHeader comes with the answer to a gateway's reservation. The gateway's further requests for that call send it
// back, and their signature is then judged as of the time of that answer.
const AdmittedHeader = "Baton-Admitted"
