need_for_gateways
build
cd tests
# The step `timed` has the others.
files=$(grep -L "$NEEDS_A_CALM_DISK" gateway/*.test.js)
job_for_each_file shared $files
