# The archive, against a real S3 server.
need_go
export S3_SERVER=$toolchains/s3/versitygw
[[ -x $S3_SERVER ]] || GOBIN=$toolchains/s3 go install github.com/versity/versitygw/cmd/versitygw@v1.0.14
# An address of this run's own, below the ports that the system hands out.
export AWS_ENDPOINT=http://127.$(($$ / 256 % 256)).$(($$ % 256)).1:10990 AWS_ALLOW_HTTP=true AWS_REGION=us-east-1
export AWS_ACCESS_KEY_ID=trellis AWS_SECRET_ACCESS_KEY=only-for-this-test
declare_jobs() { if [[ $2 == cli.archive_on_s3 ]]; then job_for_the_binary shared "$@"; fi; }
for_test_binaries cli declare_jobs
require_a_job archive_on_s3
