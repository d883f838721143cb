-- What the decisions of the API keep beside the posted books. None of it decides anything.

-- The phone number in the details of a customer's profile. It counts only while that profile has their hash.
ALTER TABLE personal_details ADD COLUMN phone TEXT COLLATE "C";
CREATE INDEX personal_details_by_phone ON personal_details (phone) WHERE phone IS NOT NULL;

-- Customers whose profile was posted with details that this database did not have.
CREATE TABLE lost_details (customer TEXT COLLATE "C" PRIMARY KEY, id TEXT COLLATE "C" NOT NULL);

-- Reviews that wait for the screening service, and payments that have been allowed and may not have been made.
CREATE TABLE review_work (id TEXT COLLATE "C" NOT NULL, state TEXT NOT NULL, due_ms BIGINT NOT NULL, PRIMARY KEY (id, state));
CREATE INDEX review_work_by_due ON review_work (due_ms);

-- Each hash covers its row and the hash before it, under a key that the database does not have.
CREATE TABLE audit (
    sequence BIGINT PRIMARY KEY CHECK (sequence > 0), time_ms BIGINT NOT NULL CHECK (time_ms >= 0),
    actor TEXT NOT NULL, action TEXT NOT NULL, detail TEXT NOT NULL, hash TEXT NOT NULL
);
