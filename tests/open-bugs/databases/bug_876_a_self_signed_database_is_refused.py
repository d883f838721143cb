"""876. PostgreSQL has a self-signed certificate, made by the command in its manual, and the URL has `sslmode=require&sslrootcert=server.crt`.
psql connects, and 2185c953 did. The control takes `sslrootcert` out. --ca uses an authority and a certificate for another name, which psql accepts too."""

from lib import *

net, pg = Devnet(), Postgres()


def ssl(text):
    subprocess.run(["openssl", *text.split()], cwd=pg.dir, check=True, capture_output=True, **AS_POSTGRES)


root = "root" if "--ca" in sys.argv else "server"
ssl(f"req -new -x509 -days 365 -nodes -text -out {root}.crt -keyout {root}.key -subj /CN={'root' if root == 'root' else 'localhost'}")
if root == "root":
    ssl(
        "req -new -x509 -days 365 -nodes -out server.crt -keyout server.key -subj /CN=db -CA root.crt -CAkey root.key -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:db.example"
    )
open(f"{pg.dir}/postgresql.conf", "a").write("ssl = on\n")
pg.stop()
pg.start()
url = pg.url() + "?sslmode=require" + f"&sslrootcert={pg.dir}/{root}.crt" * (not CONTROL)
print("psql uses TLS:", pg.tool("psql", "-XAt", url, "-c", "select ssl from pg_stat_ssl where pid = pg_backend_pid()", env={"HOME": pg.dir}).stdout.strip())
gw = Gateway(net, database=url)
check(gw.start(12, must=False), "the gateway to reach the database, as psql does", gw.said().splitlines()[-1])
finish()
